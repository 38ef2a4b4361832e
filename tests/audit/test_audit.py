"""One short run of the lab under audit, and the same record doctored to break each promise."""

import copy
import os
import subprocess
import time
from collections import Counter
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path

import pytest

from support import LAB

from .claims import Batch, Fate, convicts
from .formats import DOCUMENT_HEAD, RESPONSE, Broken, Reader, Value, decode, founding_version
from .host import starved_rounds
from .lab import Json, Run, observe
from .phones import Try
from .promises import UNSIGNED, Audit
from .repairs import cascades_of, check_repairs


@pytest.fixture(scope="module")
def run(tmp_path_factory: pytest.TempPathFactory) -> Run:
    scenario = Path(__file__).with_name("short.toml")
    return observe(LAB, scenario, tmp_path_factory.mktemp("audit"), per_batch=3)


def test_every_promise_holds_with_a_dropper_and_restarts(run: Run) -> None:
    audit = Audit(run)
    assert audit.unexplained() == []
    assert audit.counts["expelled"] == 1
    assert audit.counts["receipts shown again"] and audit.counts["messages confirmed"]
    assert audit.counts["seats that carried packets"] == len(run.network.genesis.seats)


def answered(run: Run) -> Try:
    """A try that was accepted and answered, and asked nothing more."""
    plain = ["Present", "Taken", "Accepted", "Answered"]
    return next(one for one in run.record.tries if [k for _, (k, _) in one.heard()] == plain)


def dropper(run: Run) -> Json:
    return next(part for part in run.cast["relays"].values() if part["behaviour"])


def flip(data: bytes, at: int) -> bytes:
    return data[:at] + bytes([data[at] ^ 1]) + data[at + 1 :]


def lose_an_answer(run: Run) -> None:
    answered(run).responses.pop()
    run.record.ended += 100


def forge_an_answer(run: Run) -> None:
    responses = answered(run).responses
    at, raw = responses[3]
    responses[3] = (at, flip(raw, raw.index(decode(RESPONSE, raw)[1].answer)))
    run.record.ended += 100


def delay_an_answer(run: Run) -> None:
    responses = answered(run).responses
    responses[3] = (responses[3][0] + 10, responses[3][1])


def forge_a_token(run: Run) -> None:
    responses = answered(run).responses
    responses[1] = (responses[1][0], flip(responses[1][1], 2))
    dropper(run)["behaviour"] = None


def accept_another_packet(run: Run) -> None:
    answered(run).loop.digests[0] = bytes(32)
    dropper(run)["behaviour"] = None


def call_the_dropper_honest(run: Run) -> None:
    dropper(run)["behaviour"] = None


def add_a_liar_that_got_away(run: Run) -> None:
    part = next(part for part in run.cast["relays"].values() if not part["behaviour"])
    part.update(behaviour="corrupt", harmed=1)


def forget_every_batch(run: Run) -> None:
    for _, _, said, _ in run.record.recalls:
        said.clear()


def forget_every_batch_on_a_full_disk(run: Run) -> None:
    forget_every_batch(run)
    afflict_every_relay(run, kind="full_disk", at_s=0, for_s=1000)


def forget_every_batch_on_a_disk_lost_before_it(run: Run) -> None:
    forget_every_batch(run)
    afflict_every_relay(run, kind="wipe_disk", at_s=-5)


def afflict_every_relay(run: Run, **fault: str | float) -> None:
    run.scenario["fault"] = [{"role": "relay", "count": len(run.cast["relays"]), **fault}]
    for part in run.cast["relays"].values():
        part["faults"] = [fault["kind"]]


def rest(run: Run, key: str, relays: object) -> None:
    for documents in run.documents.values():
        for one in documents:
            one[key].append(relays)


def sound_relays(run: Run) -> list[str]:
    relays = run.cast["relays"].items()
    return [id_ for id_, part in relays if not part["behaviour"] and not part["faults"]]


def rest_a_sound_relay(run: Run) -> None:
    rest(run, "resting_alone", sound_relays(run)[0])


def rest_an_honest_pair(run: Run) -> None:
    rest(run, "resting", sound_relays(run)[:2])
    afflict_every_relay(run, kind="partition", at_s=-1000, for_s=2000)


def place_a_resting_relay(run: Run) -> None:
    rest(
        run,
        "resting_alone",
        run.record.directories[answered(run).batch().epoch].cascades[0][0].id.hex(),
    )


def spoil_the_proof(run: Run) -> None:
    for place, raw in run.record.documents.items():
        if (head := DOCUMENT_HEAD(Reader(raw))).expulsions:
            proof = head.expulsions[-1].raw
            run.record.documents[place] = flip(raw, raw.index(proof) + len(proof) - 1)


def alter_a_record(run: Run) -> None:
    place, raw = next(iter(run.record.documents.items()))
    run.record.documents[place] = flip(raw, len(raw) - 1)


def split_the_authorities(run: Run) -> None:
    next(iter(run.documents.values()))[0]["cascades"].append([])


def lose_a_message(run: Run) -> None:
    lost = next(one["id"] for one in run.sent if one["confirmed"])
    run.shown = [one for one in run.shown if one["id"] != lost]


def repeat_a_message(run: Run) -> None:
    run.shown.append(run.shown[0])


def alter_a_message(run: Run) -> None:
    run.shown[0]["sha256"] = "0" * 64


@pytest.mark.parametrize(
    ("doctor", "promise"),
    [
        (lose_an_answer, "lost in silence"),
        (forge_an_answer, "lost in silence"),
        (delay_an_answer, "delivered late"),
        (forge_a_token, "false welcome"),
        (accept_another_packet, "false receipt"),
        (call_the_dropper_honest, "honest relay expelled"),
        (add_a_liar_that_got_away, "liar not expelled"),
        (forget_every_batch, "receipt not kept"),
        (forget_every_batch_on_a_full_disk, "receipt not kept"),
        (forget_every_batch_on_a_disk_lost_before_it, "receipt not kept"),
        (rest_a_sound_relay, "sound relay rested"),
        (rest_an_honest_pair, "sound relay rested"),
        (place_a_resting_relay, "sanctioned relay placed"),
        (alter_a_record, "false document"),
        (split_the_authorities, "two documents"),
        (lose_a_message, "confirmed and lost"),
        (repeat_a_message, "shown twice"),
        (alter_a_message, "altered"),
    ],
)
def test_a_doctored_record_fails(run: Run, doctor: Callable[[Run], None], promise: str) -> None:
    doctored = copy.deepcopy(run)
    doctor(doctored)
    assert len(Audit(doctored).broken[promise]) > len(Audit(run).broken[promise])


def test_a_late_answer_is_put_down_to_the_host_only_if_it_was_starved_meanwhile(run: Run) -> None:
    doctored, round_ = copy.deepcopy(run), answered(run).batch().round
    delay_an_answer(doctored)
    for starved, is_explained in [({round_ - 3, round_ + 100}, False), ({round_ + 5}, True)]:
        doctored.starved = starved
        late = [case for what, case in Audit(doctored).unexplained() if what == "delivered late"]
        assert any(f"round {round_}:" in case for case in late) != is_explained


def test_processes_that_share_one_core_are_measured_as_starved(run: Run, tmp_path: Path) -> None:
    with starved_rounds(run.network, tmp_path) as starved, ExitStack() as stack:
        for _ in range(3):
            spinner = stack.enter_context(
                subprocess.Popen(["nice", "-n19", "yes"], stdout=subprocess.DEVNULL)
            )
            stack.callback(spinner.kill)
            os.sched_setaffinity(spinner.pid, {max(os.sched_getaffinity(0))})
        time.sleep(2 * run.network.genesis.params.round_ms / 1000)
    assert starved


def faultless(run: Run) -> Audit:
    """The audit of the same record, had nobody cheated and nothing failed, with no findings yet."""
    doctored = copy.deepcopy(run)
    call_the_dropper_honest(doctored)
    doctored.scenario["fault"].clear()
    audit = Audit(doctored)
    audit.broken.clear()
    return audit


def test_a_verdict_fails_if_nobody_cheated_and_nothing_failed(run: Run) -> None:
    for audit, is_found in [(Audit(run), False), (faultless(run), True)]:
        proof = next(one.proof for head in audit.epochs.values() for one in head.expulsions)
        id_ = convicts(proof).batch
        batch = Batch(run.network, run.record.directories[id_.epoch], id_)
        fate = batch.verdict(("Lie", proof))
        assert fate
        audit.broken.clear()
        audit.check_fates(batch, answered(run).seat, [(id_.round + 5, fate)])
        assert bool(audit.broken["sound link named"]) == is_found


@pytest.mark.parametrize("kind", ["restart", "wipe_disk", "old_disk"])
def test_a_lost_disk_excuses_no_more_than_a_restart_does(run: Run, kind: str) -> None:
    audit = faultless(run)
    afflict_every_relay(audit.run, kind=kind, at_s=0)
    fate = Fate("notice", tuple(audit.batch_of(answered(run)).relays[-2:]))
    zero = int(run.network.rounds_at(run.zero))
    assert [audit.is_fair(fate, zero + later) for later in (2, 4)] == [True, False]


@pytest.mark.parametrize(
    ("hop", "does", "rounds", "is_late"),
    [
        (-1, None, 12, False),
        (-1, None, 15, True),
        (-1, "stonewall", 15, True),
        (1, "dribble", 15, True),
        (0, "stonewall", 12, False),
        (0, "stonewall", 15, True),
    ],
)
def test_a_verdict_has_twelve_rounds_though_the_entry_is_hostile(
    run: Run, hop: int, does: str | None, rounds: int, is_late: bool
) -> None:
    audit = faultless(run)
    batch = audit.batch_of(answered(run))
    audit.part(batch.relays[hop])["behaviour"] = does
    fate = Fate("notice", tuple(batch.relays[-2:]))
    audit.check_fates(batch, answered(run).seat, [(batch.id.round + rounds, fate)])
    assert bool(audit.broken["verdict late"]) == is_late


@pytest.mark.parametrize(
    ("fault", "is_earned"),
    [
        ({"kind": "restart"}, False),
        ({"kind": "restart", "every_s": 0.25}, True),
        ({"kind": "pause", "for_s": 2}, False),
        ({"kind": "pause", "for_s": 8}, True),
    ],
)
def test_a_suspension_needs_a_fault_that_could_earn_it(
    run: Run, fault: Json, is_earned: bool
) -> None:
    audit, relay = faultless(run), bytes.fromhex(sound_relays(run)[0])
    afflict_every_relay(audit.run, at_s=0, **fault)
    epoch, head = max(audit.epochs.items())
    audit.epochs = {epoch: head}
    for member in head.members:
        member.standing = ("Suspended", 99) if member.id == relay else ("Good", None)
    audit.check_sanctions()
    assert bool(audit.broken["sound relay suspended"]) != is_earned


def test_an_expulsion_fails_if_its_proof_convicts_nobody(run: Run) -> None:
    doctored = copy.deepcopy(run)
    spoil_the_proof(doctored)
    assert [case for case in Audit(doctored).broken["false document"] if UNSIGNED not in case]


def test_a_loss_fails_if_no_draw_cuts_its_link(run: Run) -> None:
    audit = Audit(run)
    last = audit.epochs[max(audit.epochs)].certified.directory
    last.term_seed = last.seed
    entries = [cascade[0] for cascade in cascades_of(audit.epochs[max(audit.epochs)])]
    audit.failed_links = {(frozenset(entries[:1] * 2), max(audit.epochs) - 1): -100}
    audit.check_cuts()
    assert len(audit.broken["named link not cut"]) == 1


def move_the_draw(repair: Value, _: Value) -> None:
    repair.certified.directory.params.epoch_rounds += 1


def come_too_soon(repair: Value, _: Value) -> None:
    repair.certified.directory.starts -= 1
    repair.certified.directory.params.epoch_rounds += 1


def add_a_cascade(repair: Value, _: Value) -> None:
    cascades = repair.certified.directory.cascades
    cascades.append([Value(id=bytes([hop]) * 32) for hop in range(len(cascades[0]))])


def forget_a_cut(_: Value, draw: Value) -> None:
    draw.cuts.append(Value(ends=[bytes(32), b"1" * 32], drawn=1))


def add_a_cut(repair: Value, _: Value) -> None:
    repair.cuts.append(Value(ends=[bytes(32), b"1" * 32]))


def keep_a_cut_link(repair: Value, draw: Value) -> None:
    cut = Value(ends=[relay.id for relay in repair.certified.directory.cascades[0][:2]])
    repair.cuts.append(cut)
    draw.cuts.append(cut)


def move_the_entry(repair: Value, _: Value) -> None:
    repair.certified.directory.cascades[0].reverse()


def end_a_suspension(_: Value, draw: Value) -> None:
    next(one for one in draw.members if one.standing[0] == "Good").standing = ("Suspended", 99)


@pytest.mark.parametrize(
    "doctor",
    [
        move_the_draw,
        come_too_soon,
        add_a_cascade,
        forget_a_cut,
        add_a_cut,
        keep_a_cut_link,
        move_the_entry,
        end_a_suspension,
    ],
)
def test_a_doctored_repair_fails(run: Run, doctor: Callable[[Value, Value], None]) -> None:
    audit = Audit(run)
    draw = audit.epochs[max(audit.epochs)]
    draw.cuts.clear()
    # The expulsion leaves two cascades, and so few may keep a cut link.
    draw.certified.directory.cascades.append([Value(id=bytes([9, hop]) * 16) for hop in range(5)])
    for member in draw.members:
        member.standing = ("Good", None)
    repair = copy.deepcopy(draw)
    repair.certified.directory.starts += 2
    repair.certified.directory.params.epoch_rounds -= 2
    counts = Counter[str]()
    assert not check_repairs({1: draw, 2: repair}, audit.params, counts) and counts["repairs"] == 1
    doctor(repair, draw)
    assert len(check_repairs({1: draw, 2: repair}, audit.params, counts)["false repair"]) == 1


@pytest.mark.parametrize(("rebuilt", "faults"), [(5, 1), (6, 0)])
def test_a_repair_goes_back_to_the_draw_only_past_its_ration(
    run: Run, rebuilt: int, faults: int
) -> None:
    audit = Audit(run)
    draw = audit.epochs[max(audit.epochs)]
    draw.cuts.clear()
    epochs = {1: draw}
    for epoch in (2, 3):
        epochs[epoch] = copy.deepcopy(epochs[epoch - 1])
        epochs[epoch].certified.directory.starts += 2
        epochs[epoch].certified.directory.params.epoch_rounds -= 2
    # The first repair is one cascade short, and has the others in an order of its own.
    epochs[2].certified.directory.cascades.pop()
    epochs[2].certified.directory.cascades[0].reverse()
    epochs[2].rebuilt = rebuilt
    found = check_repairs(epochs, audit.params, Counter())["false repair"]
    assert len([one for one in found if one.startswith("epoch 3")]) == faults


@pytest.mark.parametrize("version", [0, 1])
def test_a_genesis_may_state_only_a_later_version(version: int) -> None:
    with pytest.raises(Broken, match="only later versions"):
        founding_version(Reader(b"\xff" * 4 + bytes([version])))
