"""Holds a run's record against each promise."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from math import ceil, inf

from .claims import Batch, Fate, convicts, directory_digest, require_signed, standing
from .formats import DOCUMENT_HEAD, RESPONSE, Broken, Reader, Value, decode, require
from .lab import Json, Run
from .onion import hashed, require_placed
from .phones import Try
from .repairs import check_repairs, cuts_of

DELIVERY_ROUNDS = 10
# A verdict of silence can take this long, so a try that is nearer the run's end may lack one.
VERDICT_ROUNDS = 20
# A phone's complaint takes several slots, so a lie this near to a document may miss it.
COMPLAINT_ROUNDS = 25
LIES = {
    "ack_then_drop",
    "ack_then_delay",
    "corrupt",
    "garble_answer",
    "stonewall",
    "target_source",
    "drop_then_notice",
}
DISK_FAULTS = {"wipe_disk", "old_disk", "full_disk", "sync_fails", "flaky_disk"}
# A host that is short of CPU can break these, and no others.
TIMED = {"delivered late", "sound link named", "sound relay suspended", "liar expelled late"}
# A batch of this many packets crosses a link in pieces, on side connections.
LONG_BATCH = 1000
UNSIGNED = "its lists are not those that were signed"
SLOWEST = "rounds for the slowest verdict"


class Audit:
    def __init__(self, run: Run) -> None:
        self.run, self.params = run, run.network.genesis.params
        self.broken: defaultdict[str, list[str]] = defaultdict(list)
        self.counts: Counter[str] = Counter()
        self.epochs: dict[int, Value] = {}
        # The first round in which each relay was seen to lie.
        self.lies: dict[bytes, int] = {}
        # By link and epoch, the first batch's round that ended in a notice or a refusal.
        self.failed_links: dict[tuple[frozenset[bytes], int], int] = {}
        self.counts["turned away before the upload"] = run.record.turned_away
        self.check_served()
        for one in run.record.tries:
            self.check_try(one)
        self.check_recalls()
        self.check_sanctions()
        self.check_cuts()
        self.broken.update(check_repairs(self.epochs, self.params, self.counts))
        self.check_files()
        self.check_messages()
        if not self.counts["delivered in time"] or not run.shown:
            self.broken["nothing arrived"].append("so the record shows nothing")

    def part(self, relay: bytes) -> Json:
        return self.run.cast["relays"][relay.hex()]

    def faults(self, role: str, first: float, last: float) -> Iterator[Json]:
        """The scenario's faults that could have stopped a node at some time between two rounds."""
        scenario, round_s = self.run.scenario, self.params.round_ms / 1000
        zero = self.run.network.rounds_at(self.run.zero)
        for fault in scenario.get("fault", []):
            kind, at = fault["kind"], fault["at_s"]
            rounds = fault.get("for_s", inf if kind == "kill" else 0) / round_s
            if kind.startswith("clock") or kind == "pause" and rounds <= 0.5:
                continue
            while fault["role"] in (role, "any") and at < scenario["duration_s"]:
                # A process takes two rounds to join.
                began, over = zero + at / round_s, zero + at / round_s + rounds + 2
                if kind in ("wipe_disk", "old_disk"):
                    over = self.keys_renewed(over)
                if began <= last and first <= over:
                    yield fault
                at += fault.get("every_s", inf)

    def keys_renewed(self, round_: float) -> float:
        """When the last epoch ends whose mix key was on a disk in that round. It holds two."""
        starts = sorted(head.certified.directory.starts for head in self.epochs.values())
        return float([*(one for one in starts if one > round_), inf, inf][1])

    def is_unsound(self, part: Json, role: str, first: float, last: float) -> bool:
        kinds = {fault["kind"] for fault in self.faults(role, first, last)}
        return bool(part["behaviour"] or kinds & set(part["faults"]))

    def is_fair(self, fate: Fate, round_: int) -> bool:
        span, seats = (round_, round_ + DELIVERY_ROUNDS), self.run.network.genesis.seats
        if any(self.is_unsound(self.part(relay), "relay", *span) for relay in fate.relays):
            return True
        if fate.mailbox is None:
            return False
        if fate.mailbox < len(seats):
            part = self.run.cast["authorities"][seats[fate.mailbox].authority.hex()]
            return self.is_unsound(part, "authority", *span)
        # A newsroom must do without one replica.
        return sum(fault["count"] for fault in self.faults("mailbox", *span)) > 1

    def batch_of(self, one: Try) -> Batch:
        batch = one.batch()
        return Batch(self.run.network, self.run.record.directories[batch.epoch], batch)

    def check_try(self, one: Try) -> None:
        batch, heard = self.batch_of(one), one.heard()
        round_ = batch.id.round
        name = f"epoch {batch.id.epoch}, cascade {batch.id.cascade}, round {round_}"
        self.counts["sent"] += 1
        is_door_honest = not self.part(one.door)["behaviour"]
        try:
            require_signed(heard[0][1][1].placard, batch.relays[0])
            tokens = {body for _, (kind, body) in heard if kind == "Taken"}
            require(tokens <= {one.loop.token()}, "the token is not this packet's")
        except Broken as error:
            if is_door_honest and not self.part(batch.relays[0])["behaviour"]:
                self.broken["false welcome"].append(f"{name}: {error}")
        acceptance = next((body for _, (kind, body) in heard if kind == "Accepted"), None)
        if acceptance is None:
            return
        try:
            batch.require_own(acceptance.receipt, 0)
            require_placed(acceptance.receipt.input, one.loop.digests[:1], acceptance.path)
        except Broken as error:
            if is_door_honest and not self.part(batch.relays[0])["behaviour"]:
                self.broken["false receipt"].append(f"{name}: {error}")
            return
        self.counts["accepted"] += 1
        self.counts["accepted through another door"] += one.door != batch.relays[0]
        self.counts["accepted in a later part"] += batch.id.part > 0
        self.counts["accepted in a long batch"] += acceptance.receipt.input.count >= LONG_BATCH
        fates = [(at, fate) for at, said in heard if (fate := batch.fate(said, one.loop))]
        arrived = min((at for at, fate in fates if not fate.relays), default=inf)
        namings = [fate for _, fate in fates if fate.relays]
        for fate in namings:
            if fate.kind in ("proof", "omission"):
                self.lies[fate.relays[0]] = min(round_, self.lies.get(fate.relays[0], round_))
            if fate.kind in ("notice", "refusal") and len(fate.relays) == 2:
                self.failed_links.setdefault((frozenset(fate.relays), batch.id.epoch), round_)
            if not self.is_fair(fate, round_):
                whom = [self.part(relay)["name"] for relay in fate.relays]
                self.broken["sound link named"].append(f"{name}: {fate.kind}, {whom}")
        if arrived <= round_ + DELIVERY_ROUNDS:
            self.counts["delivered in time"] += 1
        elif namings:
            self.counts[f"named by {namings[0].kind}"] += 1
            waited = ceil(min(at for at, fate in fates if fate.relays) - round_)
            self.counts[SLOWEST] = max(self.counts[SLOWEST], waited)
        elif arrived < inf:
            self.broken["delivered late"].append(f"{name}: {arrived - round_:.1f} rounds")
        elif round_ + VERDICT_ROUNDS > self.run.record.ended:
            self.counts["still open when the run ended"] += 1
        else:
            self.broken["lost in silence"].append(name)

    def check_recalls(self) -> None:
        """A relay that has lost its disk answers only witnesses, with a refusal."""
        for one, hop, said in self.run.record.recalls:
            batch = self.batch_of(one)
            part = self.part(batch.relays[hop])
            if part["behaviour"] or DISK_FAULTS & set(part["faults"]):
                continue
            trails = [
                body for kind, body in (decode(RESPONSE, raw) for raw in said) if kind == "Trail"
            ]
            try:
                require(trails and len(trails[0].receipts) > hop, "it shows no receipt")
                batch.require_chain(trails[0].receipts)
                self.counts["receipts shown again"] += 1
            except Broken as error:
                self.broken["receipt not kept"].append(f"{part['name']}, {batch.id.round}: {error}")

    def check_served(self) -> None:
        """The documents that the audit fetched for itself: one chain, and a proof for each expulsion."""
        for (seat, epoch), raw in sorted(self.run.record.documents.items()):
            try:
                head = DOCUMENT_HEAD(Reader(raw))
                directory = self.run.network.check(head.certified)
                for expulsion in head.expulsions:
                    require(convicts(expulsion.proof).signer == expulsion.relay, "another's proof")
                record = hashed("lanternwire/1/record", raw[1 + len(head.certified.raw) :])
                require(record == directory.record, UNSIGNED)
            except Broken as error:
                self.broken["false document"].append(f"epoch {epoch} at seat {seat}: {error}")
                continue
            first = self.epochs.setdefault(directory.epoch, head)
            if first.certified.directory != directory or first.members != head.members:
                self.broken["two documents"].append(f"epoch {epoch}")
        for epoch, head in self.epochs.items():
            if last := self.epochs.get(epoch - 1):
                if head.certified.directory.previous != directory_digest(last.certified.directory):
                    self.broken["two documents"].append(f"epoch {epoch} follows another")
                proved = {one.relay for one in head.expulsions}
                if standing(head, "Expelled") != standing(last, "Expelled") | proved:
                    self.broken["false document"].append(f"epoch {epoch}: expulsions lack proofs")
        self.counts["documents"] = len(self.epochs)

    def check_sanctions(self) -> None:
        was_suspended: set[bytes] = set()
        for epoch, head in sorted(self.epochs.items()):
            directory, expelled = head.certified.directory, standing(head, "Expelled")
            suspended = standing(head, "Suspended")
            # A document can hold evidence from the four terms before it.
            draws = [
                one.certified.directory.starts
                for before, one in sorted(self.epochs.items())
                if before < epoch
                and one.certified.directory.params.epoch_rounds == self.params.epoch_rounds
            ]
            span = (draws[-4] if len(draws) >= 4 else 0, directory.starts)
            placed = {relay.id for cascade in directory.cascades for relay in cascade}
            due = {
                one for one, at in self.lies.items() if at + COMPLAINT_ROUNDS <= directory.starts
            }
            found = {
                "honest relay expelled": {
                    one for one in expelled if not self.part(one)["behaviour"]
                },
                "sound relay suspended": {
                    one
                    for one in suspended - was_suspended
                    if not self.is_unsound(self.part(one), "relay", *span)
                },
                "sanctioned relay placed": placed & (expelled | suspended),
                "liar expelled late": due - expelled,
            }
            for promise, relays in found.items():
                for relay in relays:
                    self.broken[promise].append(f"{self.part(relay)['name']} in epoch {epoch}")
            was_suspended = suspended
            self.counts["expelled"] = len(expelled)

    def check_cuts(self) -> None:
        """A link that a notice or refusal named is cut by the first document that is late enough."""
        for (ends, epoch), round_ in self.failed_links.items():
            later = [head for number, head in sorted(self.epochs.items()) if number > epoch]
            for head in later:
                if ends in cuts_of(head) or ends & standing(head, "Expelled"):
                    self.counts["named links cut"] += 1
                    break
                if round_ + VERDICT_ROUNDS <= head.certified.directory.starts:
                    whom = sorted(self.part(relay)["name"] for relay in ends)
                    self.broken["named link not cut"].append(f"{whom}, round {round_}")
                    break

    def check_files(self) -> None:
        """The lab's lists, which must also be those of the signed documents."""
        relays, by_epoch = self.run.cast["relays"], dict[int, Json]()
        for authority, documents in self.run.documents.items():
            for one in documents:
                if by_epoch.setdefault(one["epoch"], one) != one:
                    self.broken["two documents"].append(f"epoch {one['epoch']} at {authority:.8}")
        for epoch, one in by_epoch.items():
            honest = [
                relays[id_]["name"] for id_ in one["expelled"] if not relays[id_]["behaviour"]
            ]
            if honest:
                self.broken["honest relay expelled"].append(f"{honest} in epoch {epoch}")
            if head := self.epochs.get(epoch):
                digest = directory_digest(head.certified.directory).hex()
                expelled = {relay.hex() for relay in standing(head, "Expelled")}
                if (digest, expelled) != (one["digest"], set(one["expelled"])):
                    self.broken["false document"].append(f"the lab's epoch {epoch} isn't as signed")
        for id_, part in relays.items():
            lied = part["behaviour"] in LIES and part["harmed"] or bytes.fromhex(id_) in self.lies
            if lied and id_ not in by_epoch[max(by_epoch)]["expelled"]:
                self.broken["liar not expelled"].append(part["name"])

    def check_messages(self) -> None:
        written = {one["id"]: one["sha256"] for one in self.run.sent}
        times = Counter(one["id"] for one in self.run.shown)
        confirmed = [one["id"] for one in self.run.sent if one["confirmed"]]
        found = {
            "shown twice": [id_ for id_, count in times.items() if count > 1],
            "altered": [
                one["id"] for one in self.run.shown if written.get(one["id"]) != one["sha256"]
            ],
            "confirmed and lost": [id_ for id_ in confirmed if id_ not in times],
        }
        self.broken.update({promise: ids for promise, ids in found.items() if ids})
        self.counts["messages confirmed"] = len(confirmed)
