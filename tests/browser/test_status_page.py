"""A witness's status page, on screens of every size."""

from datetime import UTC, datetime

import pytest
from playwright.sync_api import expect

from support import until
from terminal import frozen

from .steps import Visit, shoot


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


def test_an_outage_looks_like_one_and_the_page_gives_the_time(
    visit: Visit, own_demo: dict[str, str]
) -> None:
    page = visit(own_demo["status_url"])

    def ground_of(headline: str) -> str:
        until(lambda: page.reload() and headline in page.inner_text("h1"))
        shoot(page, f"status-{headline.split()[0].lower()}")
        return str(page.locator("h1").evaluate("h1 => getComputedStyle(h1.parentNode).background"))

    healthy = ground_of("Every cascade is carrying")
    with frozen(own_demo, "relay"):
        assert ground_of("No cascade is carrying") != healthy
    drawn = datetime.fromisoformat(page.locator("time").first.get_attribute("datetime") or "")
    assert abs(datetime.now(UTC) - drawn).total_seconds() < 30
    expect(page.get_by_text("As of")).to_contain_text(f"{drawn:%H:%M:%S} UTC")


def test_the_last_day_shows_the_crowd_the_width_and_what_an_outage_has_cost(
    visit: Visit, own_demo: dict[str, str]
) -> None:
    page = visit(own_demo["status_url"])

    def figures() -> list[float]:
        page.reload()
        return [float(one.rstrip("%")) for one in page.locator("#day b").all_inner_texts()]

    until(lambda: len(shown := figures()) == 3 and shown[2] > 60)
    served = page.request.get(f"{own_demo['status_url'].rstrip('/')}/status.json").json()
    assert figures()[1] == served["lanes"] == served["day"][-1]["lanes"]
    for chart in page.locator("#day figure").all():
        expect(chart.locator("rect").last).to_be_visible()
    shoot(page, "status-day")
    with frozen(own_demo, "relay"):
        before = figures()[2]
        until(lambda: figures()[2] < before - 10)
