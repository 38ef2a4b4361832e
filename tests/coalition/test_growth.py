"""Several seats in one charter (docs/reference/changes.md), on real processes."""

import asyncio
import json
from contextlib import closing
from pathlib import Path

from lanternwire_client.cli import open_network

from founders import GENESIS, Coalition
from support import until

PARAMS = {"round_ms": 1000, "epoch_rounds": 12, "lead_rounds": 4}


def test_four_seats_become_nine_in_two_charters_and_twenty_endorsements(tmp_path: Path) -> None:
    with closing(Coalition(tmp_path, [f"seat{number}" for number in range(4)])) as it:
        it.found("Growth", PARAMS)
        adding = [it.newcomer(f"seat{number}") for number in range(4, 9)]
        amend = f"coalition amend {GENESIS} --out bad {' '.join(adding)}"
        assert "6 must stay" in it.run(amend, refused=True)
        assert not (tmp_path / "bad").exists()

        everyone = it.seats
        for seats, new, dealers, signers in [(6, adding[:2], 3, 5), (9, adding[2:], 4, 8)]:
            it.seats, file = everyone[:seats], f"{seats}.charter"
            told = it.step(f"amend {GENESIS} --out {file} {' '.join(new)}")
            assert told.count("It ADDS") == len(new) and f"{dealers} more of its seats" in told
            assert f"{signers} more of its seats must sign" in it.endorse_side_by_side(
                file, dealers
            )
            assert "It has enough signatures" in it.endorse_side_by_side(file, signers)
            it.submit(file)

        before = (tmp_path / "9.charter").read_bytes()
        for wrong, cause in [("6.charter", "another petition"), ("genesis.bin", "a petition")]:
            said = it.run(f"coalition merge {GENESIS} --out 9.charter {wrong}", refused=True)
            assert wrong in said and cause in said
        assert (tmp_path / "9.charter").read_bytes() == before

        # Every newcomer must now vote, and give its share of the seed.
        until(lambda: it.step(f"show {GENESIS}").count(" answers") == 9, 180)
        for name in everyone[1:4]:
            it.stop(name)
        it.seats = everyone[4:]
        it.admit("Post", sponsors=3)
        charters = json.loads(it.run(f"audit {GENESIS} --json"))["charters"]
        assert [json.dumps(one).count("It ADDS") for one in charters] == [2, 3]
        client = open_network(tmp_path / "genesis.bin")
        asyncio.run(client.refresh())
        assert len(client.newest.seats) == 9
