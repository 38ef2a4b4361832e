"""The pages show what has come, and what has not gone, on any screen."""

from pathlib import Path

from PIL import Image
from playwright.sync_api import Page, expect

from newsroom import Newsroom, new_word
from support import until
from terminal import Phone

from .desk_steps import click, enter, open_thread
from .steps import shoot


def test_banners_and_boxes_leave_the_messages_room_on_a_small_screen(
    editor: Page, newsroom: Newsroom
) -> None:
    open_thread(editor, newsroom.tips(1))
    expect(editor.locator("#warnings .notice").first).to_be_visible()
    for width, height in [(960, 475), (320, 568), (1280, 720)]:
        editor.set_viewport_size({"width": width, "height": height})
        shoot(editor, f"desk-{width}")
        assert editor.evaluate("document.querySelector('#messages').clientHeight") > 200
        for part in ("#messages .text", "#send", "#save"):
            editor.locator(part).evaluate("it => it.scrollIntoView()")
            expect(editor.locator(part)).to_be_in_viewport(ratio=0.9)


def test_an_enlarged_picture_hides_no_follow_up_and_takes_no_typing(
    editor: Page, newsroom: Newsroom, tmp_path: Path
) -> None:
    word, owner, file = new_word(), Phone(newsroom.demo, tmp_path / "phone"), tmp_path / "it.png"
    Image.new("RGB", (60, 40), "blue").save(file)
    owner.json("send", "--to", newsroom.demo["newsroom"], "--picture", file, word)
    until(lambda: newsroom.find(word))
    open_thread(editor, word).fill("#reply-text", "We ")
    editor.click(".picture img")
    owner.json("reply", "1", "And page two")
    expect(editor.locator("#messages")).to_contain_text("And page two")
    editor.keyboard.type("see")
    assert editor.is_checked(".picture input") and editor.input_value("#reply-text") == "We see"
    assert editor.locator(".picture").bounding_box() == {
        "x": 0,
        "y": 0,
        "width": 1280,
        "height": 720,
    }
    editor.keyboard.press("Escape")
    assert not editor.is_checked(".picture input")


def test_settings_that_only_an_administrator_can_save_take_no_typing(colleague: Page) -> None:
    click(colleague, "#to-settings")
    assert not any(colleague.is_editable(box) for box in ("#days", "#bits", "#hand-over"))
    assert "canary" not in colleague.inner_text("#desk").lower()


def test_a_lock_says_so_if_it_leaves_a_reply_unsent(editor: Page, newsroom: Newsroom) -> None:
    def lock() -> str:
        editor.click("text=Lock the desk")
        return editor.inner_text("#login")

    word = newsroom.tips(1)
    open_thread(editor, word).fill("#reply-text", "Do not come")
    with newsroom.outage():
        click(editor, "#send")
        assert "had not reached the mailbox" in lock()
    open_thread(enter(editor, newsroom), word)
    expect(editor.locator("article.newsroom .badge")).to_have_text("waiting for the source")
    assert "had not reached the mailbox" not in lock()
