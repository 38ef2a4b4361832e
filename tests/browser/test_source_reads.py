"""What the source's page asks before it fetches."""

from pathlib import Path

from playwright.sync_api import expect

from support import dense
from terminal import Demo, Phone, answer

from .source_steps import begin_conversation, unlock
from .steps import Visit, press


def test_the_page_stops_looking_by_itself_and_asks_before_a_long_reply(
    visit: Visit, demo: Demo, tmp_path: Path
) -> None:
    owner = Phone(demo, tmp_path / "phone")
    with owner.serving() as url:
        page = unlock(visit(url), owner)
        begin_conversation(page, demo, "About the bullace")
        expect(page.get_by_text("has stopped looking")).to_be_visible(timeout=90_000)
        answer(demo, "bullace", dense("Tell us more.", 5600))
        press(page, "Look for replies")
        press(page, "A long reply is waiting")
        expect(page.get_by_text("much easier to pick out")).to_be_visible()
        press(page, "Fetch the long reply")
        expect(page.locator("article.theirs")).to_contain_text("Tell us more.")
