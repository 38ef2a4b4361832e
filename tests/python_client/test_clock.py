"""Which surveys of the time the Python client believes."""

import pytest
from lanternwire_client.clock import Survey

HONEST = 100.5, 99.8


def believed(replies, held=None, failures=0):
    survey = Survey(began=0)
    for told, signed in replies:
        survey.note(told, signed, now=0.01)
    offset = survey.believed(held, 3, failures)
    return offset and round(offset, 1)


@pytest.mark.parametrize("lie", [(200_000, 99.8), (10.5, 9.8)], ids=["days", "replay"])
def test_readings_outside_the_newest_bulletins_are_ignored(lie):
    assert believed([lie] * 3 + [HONEST] * 4) == 100.5
    assert believed([lie] * 6 + [HONEST]) is None


def test_seats_that_may_all_be_liars_neither_settle_the_time_nor_move_it():
    liars = [(101.5, 99.8)] * 2
    assert believed(liars) is believed(liars + [HONEST] * 2) is None
    assert believed(liars + [HONEST] * 3) == believed(liars + [HONEST] * 3, held=101.5) == 100.5


def test_a_time_without_bulletins_is_a_last_resort():
    assert believed([(100.5, None)] * 7) is None
    assert believed([(100.5, None)] * 7, failures=2) == 100.5
