"""A shortcut reaches the thread that was meant, and typing reaches its box, however fast."""

from playwright.sync_api import Page, expect

from newsroom import Newsroom

from .desk_steps import click, delay, key, loading, open_thread, rows, search

REPLY = "#reply-text"
SENTENCE = "Thanks, she must hear us"


def marks(newsroom: Newsroom, word: str) -> list[set[str]]:
    threads = newsroom.run("list", word)["threads"]
    return [{mark for mark in ("starred", "held", "muted") if one[mark]} for one in threads]


def test_a_second_shortcut_acts_on_the_open_thread_though_it_has_left_the_list(
    editor: Page, newsroom: Newsroom
) -> None:
    word = newsroom.tips(2)
    first, second = newsroom.find(word)
    click(editor, "#unread-folder")
    click(editor, f"#row-{first}")
    key(editor, "h")
    key(editor, "m")
    assert marks(newsroom, word) == [{"held", "muted"}, set()]
    editor.keyboard.press("j")
    expect(editor.locator(f"#row-{second}")).to_be_focused()


def test_a_row_that_leaves_the_list_does_not_pass_the_next_shortcut_to_its_neighbour(
    editor: Page, newsroom: Newsroom
) -> None:
    word = newsroom.tips(2)
    first, second = newsroom.find(word)
    editor.reload()
    editor.focus(f"#row-{first}")
    key(editor, "m")
    editor.keyboard.type("sj")
    expect(editor.locator(f"#row-{second}")).to_be_focused()
    assert marks(newsroom, word) == [{"muted"}, set()]


def test_keys_typed_while_pages_load_do_what_they_would_have_done_slowly(
    editor: Page, newsroom: Newsroom
) -> None:
    word = newsroom.spare_tip()
    search(editor, word)
    delay(editor, 300)
    editor.keyboard.type(f"j\nsr{SENTENCE}\nsoon!", delay=30)
    editor.keyboard.press("Backspace")
    editor.keyboard.press("Control+Enter")
    editor.keyboard.insert_text("谢谢 ")
    editor.keyboard.type(SENTENCE, delay=60)
    sent = editor.locator("article.newsroom .text")
    expect(sent).to_have_count(1)
    expect(editor.locator(REPLY)).to_have_value(f"谢谢 {SENTENCE}")
    assert sent.text_content() == f"{SENTENCE}\nsoon"
    assert marks(newsroom, word) == [{"starred"}]


def test_typing_goes_on_in_its_box_after_a_click_on_send_and_after_a_reload(
    editor: Page, newsroom: Newsroom
) -> None:
    word = newsroom.spare_tip()
    open_thread(editor, word).fill(REPLY, "First")
    click(editor, "#send")
    editor.keyboard.type("she must")
    expect(editor.locator("#threads .badge")).to_have_text("Draft")
    editor.reload()
    editor.keyboard.type(" hush")
    assert editor.input_value(REPLY) == "she must hush"
    assert marks(newsroom, word) == [set()]


def test_a_sentence_with_no_box_to_go_to_runs_no_shortcut(editor: Page, newsroom: Newsroom) -> None:
    word = newsroom.spare_tip()
    search(editor, word)
    editor.keyboard.type(f"jr{SENTENCE}", delay=50)
    editor.keyboard.press("Escape")
    editor.keyboard.press("x")
    expect(rows(editor).locator("input")).to_be_checked()
    assert marks(newsroom, word) == [set()]


def test_back_and_forward_on_a_slow_link_never_move_the_address_by_themselves(
    editor: Page, newsroom: Newsroom
) -> None:
    thread, visited = open_thread(editor, newsroom.spare_tip()).url, list[str]()
    delay(editor, 500)
    editor.on("framenavigated", lambda frame: visited.append(frame.url))
    with loading(editor):
        editor.go_back()
        editor.go_forward()
    expect(editor.locator("#reader")).to_be_visible()
    assert visited[1:] == [thread]
