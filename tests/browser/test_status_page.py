"""A witness's status page, on screens of every size."""

import pytest
from playwright.sync_api import expect

from .steps import Visit


@pytest.mark.parametrize("width", [320, 390, 768, 1024])
def test_every_state_is_on_screen(visit: Visit, demo: dict[str, str], width: int) -> None:
    page = visit(demo["status_url"], viewport={"width": width, "height": 780})
    expect(page.locator("td .badge").first).to_be_visible()
    edges = page.locator("td").evaluate_all(
        "all => all.map(td => td.getBoundingClientRect().right)"
    )
    assert max(edges) <= width
    assert page.evaluate("document.documentElement.scrollWidth") <= width


def test_a_narrow_screen_numbers_the_hops(visit: Visit, demo: dict[str, str]) -> None:
    page = visit(demo["status_url"], viewport={"width": 390, "height": 780})
    cell = page.locator(".cascades td").nth(3)
    assert "2" in cell.evaluate("td => getComputedStyle(td, '::before').content")
