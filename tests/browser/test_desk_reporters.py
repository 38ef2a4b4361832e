"""What is for some reporters alone."""

import subprocess

from playwright.sync_api import Page, expect

from newsroom import COLLEAGUE, Newsroom

from .desk_steps import click, either_way, key, open_thread, rows, search
from .steps import shoot


@either_way
def test_a_thread_is_named_labelled_and_restricted_and_leaves_a_colleagues_screen(
    editor: Page, colleague: Page, newsroom: Newsroom
) -> None:
    word, me = newsroom.spare_tip(), newsroom.demo["desk_name"]
    title, label = f"The <clerk> {word}", f"port {word[:4]}"
    open_thread(colleague, word)
    open_thread(editor, word).fill("#reply-text", "Half a reply")
    editor.click("#details")
    editor.fill("#title", title)
    editor.fill("#labels", f"{label}, Légal")
    editor.get_by_label(me, exact=True).check()
    shoot(editor, "desk-details")
    editor.focus("#labels")
    key(editor, "Enter")
    expect(editor.locator("#head h2")).to_contain_text(title)
    expect(editor.locator("#audience")).to_contain_text(f"Restricted to {me}")
    assert editor.input_value("#reply-text") == "Half a reply"
    shoot(editor, "desk-restricted")
    click(editor, f"#side a:has-text('{label}')")
    expect(rows(editor)).to_contain_text([title])
    assert "port" not in editor.url

    expect(colleague.locator("#messages")).to_contain_text("no longer here")
    search(colleague, word)
    expect(rows(colleague)).to_have_count(0)
    assert label not in colleague.content()
    theirs = newsroom.command("export", newsroom.find(word)[0], "--name", COLLEAGUE)
    assert b"no thread has that name" in subprocess.run(theirs, capture_output=True).stderr

    newsroom.run("restrict", title, COLLEAGUE)
    newsroom.run("rename", title, "Clerk")
    newsroom.run("label", "--undo", "legal", "clerk")
    (found,) = newsroom.run("list", "--label", label.upper(), "--name", COLLEAGUE)["threads"]
    assert (found["title"], found["labels"], found["restricted"]) == ("Clerk", [label], True)
    expect(rows(colleague)).to_contain_text(["Clerk"])
    newsroom.run("rename", "clerk")
