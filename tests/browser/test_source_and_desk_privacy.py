"""What both private pages keep from other programs, and from whoever comes to the screen later."""

import threading
from collections.abc import Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
from playwright.sync_api import BrowserType, Page, expect

from .steps import Visit, launch, sign_in, start


@pytest.fixture
def neighbour() -> Iterator[tuple[str, list[str]]]:
    """Another local page, and every header that it has been sent."""
    heard: list[str] = []

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            heard.append(str(self.headers))
            self.send_response(200)
            self.send_header("content-type", "text/html")
            self.send_header("set-cookie", "session=planted; Path=/")
            self.end_headers()

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever).start()
        yield f"http://127.0.0.1:{server.server_port}/", heard
        server.shutdown()


@pytest.mark.parametrize("scripts", [True, False])
def test_another_local_page_gets_no_cookie_and_no_address(
    chromium: BrowserType, demo: dict[str, str], neighbour: tuple[str, list[str]], scripts: bool
) -> None:
    address, heard = neighbour
    with launch(chromium) as browser:
        context = browser.new_context(java_script_enabled=scripts)
        page = context.new_page()
        page.goto(demo["desk_url"])
        sign_in(page, demo["desk_name"], demo["desk_passphrase"])
        page.goto(demo["source_url"])
        start(page)
        secrets = [cookie["value"] for cookie in context.cookies()]
        assert len(secrets) == 2
        page.goto(address)
        assert heard and not [secret for secret in secrets if secret in "".join(heard)]
        assert "referer" not in heard[0].lower()

        page.goto(demo["source_url"])
        expect(page.get_by_text("Write to a newsroom")).to_be_visible()


def sign_out_elsewhere(desk: Page) -> None:
    other = desk.context.new_page()
    other.goto(desk.url)
    other.get_by_text("Sign out").click()


def test_a_page_empties_when_its_session_ends(desk: Page) -> None:
    sign_out_elsewhere(desk)
    expect(desk.locator("#login")).to_be_visible()


def test_without_scripts_a_page_is_covered_when_its_session_ends(
    visit: Visit, demo: dict[str, str]
) -> None:
    desk = visit(demo["desk_url"], java_script_enabled=False)
    sign_in(desk, demo["desk_name"], demo["desk_passphrase"])
    curtain = desk.frame_locator("#curtain")
    expect(curtain.locator(".clear")).to_be_attached()
    sign_out_elsewhere(desk)
    expect(curtain.get_by_role("heading", name="Locked")).to_be_visible()


@pytest.mark.parametrize(
    ("url", "field"),
    [("desk_url", "[name=name]"), ("desk_url", "[name=passphrase]"), ("source_url", "#phrase")],
)
def test_words_left_on_a_lock_screen_are_wiped_but_not_while_they_are_being_typed(
    visit: Visit, demo: dict[str, str], url: str, field: str
) -> None:
    page = visit(demo[url])
    page.clock.install(time=0)
    page.reload()
    page.clock.pause_at(86_400)
    for word in ("lantern ", "wire ", "harbour"):
        page.locator(field).press_sequentially(word)
        page.clock.run_for(40_000)
    assert page.input_value(field) == "lantern wire harbour"
    page.clock.run_for(30_000)
    assert page.input_value(field) == ""
