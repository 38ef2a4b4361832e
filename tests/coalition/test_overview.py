"""Providers and `coalition show --json` (docs/guides/coalition.md), on real processes."""

import json
from collections import Counter
from contextlib import closing
from pathlib import Path
from typing import Any

from founders import GENESIS, Coalition
from support import until

PARAMS = {"round_ms": 1000, "epoch_rounds": 12, "lead_rounds": 4, "lanes": 3}
HOME = "--home seat0/authority"


def test_the_overview_has_each_relay_and_the_open_invitations(tmp_path: Path) -> None:
    def shown(options: str = "") -> Any:
        return json.loads(it.step(f"show --json {GENESIS} {options}"))

    def invite(operator: str, provider: str) -> str:
        return it.step(f"invite {HOME} --operator {operator} {provider} --out {operator}.ticket")

    def join(providers: dict[str, str]) -> None:
        for operator, provider in providers.items():
            invite(operator, f"--provider {provider}" if provider else "")
            it.run(f"init {operator}.ticket --address {it.address()} --home {operator}")
            it.start(operator)

    def is_carrying(cascades: int) -> bool:
        seen.append(shown())
        return sum(bool(one["packets_per_second"]) for one in seen[-1]["relays"]) == 5 * cascades

    seen: list[Any] = []
    with closing(Coalition(tmp_path, ["seat0"])) as it:
        it.found("Overview", PARAMS)
        first = {"a": "Cloud", "b": "CLOUD", "c": "Cloud", "d": "Cloud", "e": ""}
        join(first)
        until(lambda: is_carrying(1), 180)
        assert "hosts 4 relays of cascade 0" in seen[-1]["warnings"][-1]

        second = {"f": "Cloud", "g": "Cloud", "h": "Fog", "i": "Fog", "j": ""}
        join(second)
        until(lambda: is_carrying(2), 180)
        relays = seen[-1]["relays"]
        assert {one["operator"]: one["provider"] or "" for one in relays} == first | second
        assert {(one["standing"], one["version"]) for one in relays} == {("good", 3)}
        at_cloud = [one["cascade"] for one in relays if one["provider"] in ("Cloud", "CLOUD")]
        assert Counter(at_cloud) == {0: 3, 1: 3}
        assert "hosts" not in str(seen[-1]["warnings"])

        assert 'hosted by "Fog"' in invite("open", "--provider Fog")
        invite("leaked", "")
        it.step("withdraw leaked.ticket --out leaked.end")
        it.submit("leaked.end")
        invitations = shown(HOME)["invitations"]
        assert [(one["operator"], one["provider"]) for one in invitations] == [("open", "Fog")]
        assert invitations[0]["ticket"] in it.step(f"show {GENESIS} {HOME}")
        assert shown()["invitations"] is None
        assert "a relay's folder" in it.run(f"coalition show {GENESIS} --home a", refused=True)
        assert json.loads(it.run(f"audit {GENESIS} --json"))["expulsions"] == []
