"""The tests' own way to close a page."""

from terminal import Demo

from .steps import Visit, close

RELOAD = "void setTimeout(() => location.reload(), 1)"


def test_a_page_closes_though_it_keeps_reloading(visit: Visit, demo: Demo) -> None:
    for delay in range(0, 150, 5):
        page = visit(demo["desk_url"])
        page.add_init_script(RELOAD)
        page.evaluate(RELOAD)
        page.wait_for_timeout(delay)
        close(page)
        assert page.is_closed()
