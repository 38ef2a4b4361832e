"""A source who writes in two tabs, in a random order, and what each screen must then show."""

import random
from dataclasses import dataclass
from pathlib import Path

from playwright.sync_api import Page, Route, expect

from terminal import Phone

from .source_steps import address, attach, second_tab, unlock
from .steps import press, settle
from .timing import slow_answers


@dataclass
class Letter:
    tab: Page
    newsroom: str
    text: str = ""
    has_picture: bool = False
    thread: int | None = None


class Walk:
    def __init__(self, page: Page, owner: Phone, picture: Path, newsrooms: list[str]) -> None:
        page.clock.install()
        self.owner, self.picture = owner, picture
        self.letters = [Letter(second_tab(page, "write"), name) for name in newsrooms]
        for letter in self.letters:
            option = letter.tab.locator("#newsroom option", has_text=letter.newsroom)
            letter.tab.select_option("#newsroom", option.get_attribute("value"))
            self.type(letter)
        for letter in self.letters:
            settle(letter.tab)

    def take(self, seed: int) -> None:
        dice, steps = random.Random(seed), [self.attach, self.lock_while_saving, self.send_slowly]
        for step in [*dice.sample(steps, len(steps)), self.send_slowly]:
            step(dice.choice([each for each in self.letters if not each.thread]))
            for letter in self.letters:
                self.check(letter)

    def type(self, letter: Letter) -> None:
        letter.text += f"For the {letter.newsroom}."
        letter.tab.fill("#text", letter.text)

    def attach(self, letter: Letter) -> None:
        attach(letter.tab, self.picture)
        letter.has_picture = True

    def lock_while_saving(self, letter: Letter) -> None:
        [other] = [each.tab for each in self.letters if each is not letter]
        with slow_answers(letter.tab, "*/draft*", "*/editor*") as await_first:
            self.type(letter)
            await_first()
            press(letter.tab, "Lock")
            expect(other.get_by_text("Unlock", exact=True), "a tab stays open").to_be_visible()
        unlock(letter.tab, self.owner)
        for each in self.letters:
            each.has_picture &= bool(each.thread)

    def send_slowly(self, letter: Letter) -> None:
        """A browser lets no test look at a page that is waiting for its next, so none comes."""

        def withhold(route: Route) -> None:
            route.fetch(max_redirects=0)
            route.abort("aborted")

        letter.tab.route("**/editor", withhold, times=1)
        with letter.tab.expect_event("requestfailed", lambda it: it.url.endswith("/editor")):
            letter.tab.click("#send", no_wait_after=True)
        letter.tab.clock.fast_forward("00:30")
        open_text = letter.tab.locator("#text").evaluate("it => it.readOnly ? '' : it.value")
        assert not open_text, "the form has opened with a text that was sent"
        letter.thread = self.sent() + 1

    def sent(self) -> int:
        return sum(bool(each.thread) for each in self.letters)

    def check(self, letter: Letter) -> None:
        tab = letter.tab
        tab.goto(address(tab))
        assert tab.locator("a.thread").count() == self.sent()
        assert tab.locator("a.draft").count() == len(self.letters) - self.sent()
        if letter.thread:
            tab.goto(address(tab, f"thread-{letter.thread}"))
            newsroom, picture = "h1", "article.mine .badge"
            expect(tab.locator("article.mine .text")).to_have_text([letter.text])
        else:
            tab.locator("a.draft", has_text=letter.text).click()
            newsroom, picture = "#newsroom option:checked", "#picture"
            expect(tab.locator("#text")).to_have_value(letter.text)
        tab.wait_for_load_state()
        expect(tab.locator(newsroom)).to_contain_text(letter.newsroom)
        assert tab.locator(picture).count() == letter.has_picture, "a picture has gone astray"
