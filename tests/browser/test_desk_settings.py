"""The settings page, while its facts change and its forms are refused."""

import re

from playwright.sync_api import Page, expect

from newsroom import Newsroom

from .desk_steps import click, either_way

NEW = "five words that are new"


def test_open_settings_follow_the_desk_and_leave_what_is_being_typed(
    editor: Page, newsroom: Newsroom
) -> None:
    click(editor, "#to-settings")
    settings = editor.locator("#settings")
    editor.fill("#add [name=name]", "Half a na")
    newsroom.run("rotate", "--cut-off-backups")
    newsroom.run("set", "--retention-days", "45")
    newsroom.run("add-staff", "Late Comer", "--their-passphrase-file", newsroom.passphrase)
    expect(settings).to_contain_text(re.compile("Last backupNever.*Late Comer"))
    expect(settings).to_contain_text(f"Reading key {newsroom.run('status')['reading_key'] + 1}")
    expect(editor.locator("[name=retention_days]")).to_have_value("45")
    editor.fill("#backup [name=current]", newsroom.demo["desk_passphrase"])
    with editor.expect_download():
        editor.click("#backup button")
    expect(editor.locator("#backup")).not_to_contain_text("Never")
    assert editor.input_value("#backup [name=current]") == ""
    assert editor.input_value("#add [name=name]") == "Half a na"


@either_way
def test_a_wrong_passphrase_leaves_its_form_filled_in(
    editor: Page, newsroom: Newsroom, scripts: bool
) -> None:
    def add(**fields: str) -> None:
        for field, value in fields.items():
            editor.fill(f"#add [name={field}]", value)
        editor.click("#add button")

    name = f"Noor {scripts}"
    click(editor, "#to-settings")
    editor.check("#add [name=admin]")
    add(name=name, passphrase=NEW, again=NEW, current="a slip")
    expect(editor.locator("#flash")).to_contain_text("not your passphrase")
    assert editor.input_value("#add [name=name]") == name and NEW not in editor.content()
    again = {} if scripts else {"passphrase": NEW, "again": NEW}
    add(**again, current=newsroom.demo["desk_passphrase"])
    expect(editor.locator("#flash")).to_have_text("Added.")
    assert [name, True] in newsroom.run("status")["staff"]
