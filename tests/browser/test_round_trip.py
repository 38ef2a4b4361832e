"""The source's page and the desk together, in Chromium."""

from playwright.sync_api import expect

from support import AWKWARD

from .steps import press, send, shoot, start, type_phrase, words


def answer(desk, opening, text):
    desk.locator("#threads li a", has_text=opening).first.click()
    expect(desk.locator("article.source .text").first).to_contain_text(opening)
    desk.fill("#reply textarea", text)
    desk.click("#reply button")
    expect(desk.locator("article.newsroom .badge")).to_have_text("waiting for the source")


def fetch_reply(phone):
    press(phone, "Look for replies")
    expect(phone.locator("article.theirs")).to_have_count(1)
    return phone.locator("article.theirs .text").text_content()


def is_inert(page):
    return page.evaluate("!window.ran && !document.querySelector('.text :not(.override)')")


def test_an_awkward_text_goes_there_and_back_exact_and_inert(demo, phone, desk):
    start(phone)
    text = f"In the browser: {AWKWARD}"
    send(phone, demo, text)
    answer(desk, "In the browser", AWKWARD)
    assert desk.locator("article.source .text").text_content() == text
    assert fetch_reply(phone) == AWKWARD
    expect(phone.locator("article.mine")).to_have_attribute("data-state", "read")
    assert phone.locator("article.mine .text").text_content() == text
    assert is_inert(phone) and is_inert(desk)
    shoot(phone, "awkward")


def test_a_conversation_outlasts_locking_and_is_restored_after_a_wipe(demo, phone, desk):
    shoot(phone, "locked")
    passphrase = start(phone)
    reply = "Thank you. Do you have a copy with the date on it?"
    send(
        phone, demo, "The ferry's lifeboats failed inspection in May. The report says they passed."
    )
    answer(desk, "lifeboats", reply)
    assert fetch_reply(phone) == reply
    phone.fill("#text", "Yes, both versions. The first is dated 14 May.")
    press(phone, "Send")
    expect(phone.locator("article.mine").nth(1)).to_have_attribute(
        "data-state", "stored at the newsroom"
    )
    shoot(phone, "source")
    expect(desk.locator("article.source")).to_have_count(2)

    press(phone, "Receipts")
    press(phone, "Fetch the receipts")
    expect(phone.locator("tr.receipt")).to_have_count(5)
    shoot(phone, "receipts")
    press(phone, "Lock")
    expect(phone.get_by_text("Unlock", exact=True)).to_be_visible()
    phone.goto(demo["source_url"] + "thread-1")
    type_phrase(phone, passphrase + "x")
    expect(phone.get_by_role("alert")).to_contain_text("opens nothing")
    type_phrase(phone, passphrase)
    expect(phone.locator("a.thread")).to_have_count(1)
    shoot(phone, "home")
    phone.click("a.thread")
    press(phone, "Restore phrase")
    type_phrase(phone, passphrase)
    phrase = words(phone)
    shoot(phone, "phrase")

    phone.goto(demo["source_url"] + "wipe")
    press(phone, "Wipe now")
    start(phone)
    press(phone, "Restore a conversation")
    type_phrase(phone, phrase.upper())
    expect(phone.locator("article.theirs .text")).to_have_text(reply)
    phone.fill("#text", "This is my new phone.")
    press(phone, "Send")
    expect(desk.locator("article.source")).to_have_count(3)


def test_the_meter_counts_bytes_and_stops_a_text_that_is_too_long(phone):
    start(phone)
    press(phone, "Write to a newsroom")
    phone.fill("#text", "你" * 21845 + "x")
    expect(phone.locator("#send")).to_be_enabled()
    phone.fill("#text", "你" * 21846)
    expect(phone.locator("#length")).to_contain_text("Too long by 2 bytes")
    expect(phone.locator("#send")).to_be_disabled()
    phone.fill("#text", "你" * 21845 + "xx")
    expect(phone.locator("#length")).to_contain_text("Too long by 1 byte.")
