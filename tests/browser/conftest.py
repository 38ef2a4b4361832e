"""Chromium, and a source and an editor who each have it open on the demo."""

import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
from playwright.sync_api import BrowserType, Error, Page, expect, sync_playwright

from newsroom import COLLEAGUE, Newsroom
from terminal import Demo, Phone

from .desk_steps import enter
from .source_steps import SMALL
from .steps import Visit, close, launch, sign_in
from .timing import Calendar

PATIENCE_MS = 60_000
expect.set_options(timeout=PATIENCE_MS)


@pytest.fixture(scope="package")
def chromium() -> Iterator[BrowserType]:
    with sync_playwright() as playwright:
        yield playwright.chromium


@pytest.fixture
def visit(chromium: BrowserType) -> Iterator[Visit]:
    """Opens a page in a browser of its own. An error or a load from elsewhere fails the test."""
    pages, errors, strays = [], list[Error](), list[str]()

    def open_page(url: str, **options: Any) -> Page:
        origin = "/".join(url.split("/")[:3]) + "/"
        context = launch(chromium).new_context(**options)
        context.set_default_timeout(PATIENCE_MS)
        context.on("weberror", lambda event: errors.append(event.error))
        context.on("request", lambda sent: strays.extend([sent.url] * (origin not in sent.url)))
        # A test that fails shows these, by which a race can be told from a page that hangs.
        context.on("request", lambda sent: print(f"{time.time():.3f} {sent.method} {sent.url}"))
        context.on("response", lambda got: print(f"{time.time():.3f} {got.status} {got.url}"))
        page = context.new_page()
        pages.append(page)
        page.on("dialog", lambda dialog: dialog.accept())
        page.goto(url)
        return page

    yield open_page
    for page in pages:
        close(page)
    assert errors == [] and strays == []


@pytest.fixture
def phone(visit: Visit, demo: dict[str, str]) -> Page:
    size = {"width": 390, "height": 780}
    return visit(demo["source_url"], viewport=size, device_scale_factor=2)


@pytest.fixture
def desk(visit: Visit, demo: dict[str, str]) -> Page:
    page = visit(demo["desk_url"])
    sign_in(page, demo["desk_name"], demo["desk_passphrase"])
    return page


@pytest.fixture
def calendar(tmp_path: Path) -> Calendar:
    return Calendar(tmp_path)


@pytest.fixture
def scripts() -> bool:
    return True


@pytest.fixture
def served(newsroom: Newsroom) -> Iterator[str]:
    with newsroom.serving() as url:
        yield url


@pytest.fixture
def editor(served: str, visit: Visit, newsroom: Newsroom, scripts: bool) -> Page:
    return enter(visit(served, java_script_enabled=scripts), newsroom)


@pytest.fixture
def colleague(served: str, visit: Visit, newsroom: Newsroom) -> Page:
    return enter(visit(served), newsroom, COLLEAGUE)


@pytest.fixture
def owner(demo: Demo, tmp_path: Path) -> Phone:
    return Phone(demo, tmp_path / "phone")


@pytest.fixture
def locked(visit: Visit, owner: Phone, scripts: bool) -> Iterator[Page]:
    with owner.serving() as url:
        yield visit(url, viewport=SMALL, java_script_enabled=scripts)
