"""Holds a run's record against each promise."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from math import ceil, inf

from .claims import Batch, Fate, convicts, directory_digest, require_signed, standing
from .formats import DOCUMENT_HEAD, RESPONSE, Broken, Reader, Value, decode, require
from .lab import Json, Run
from .onion import hashed, require_placed
from .phones import CALL_ROUNDS, REST_ROUNDS, Try
from .repairs import cascades_of, check_repairs, cuts_of

DELIVERY_ROUNDS = 10
# A phone can have its verdict by this round.
VERDICT_ROUNDS = 12
# A try that is nearer the run's end may still be open, and a loss may miss a draw that is as near.
OPEN_ROUNDS = 20
ASKING_ROUNDS = 8
FREE_LAPSES = 3
# A relay can still take a pair's rest on itself at its end. The setback may be 32 rounds older than the
# dispute, and that 32 older than its document.
RESTING_TERMS, PLEA_ROUNDS = 3, 64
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
LOST_DISKS = {"wipe_disk", "old_disk"}
# One such fault can stop a relay many times.
FAILING_DISKS = {"sync_fails", "flaky_disk"}
# A batch of this many packets crosses a link in pieces, on side connections.
LONG_BATCH = 1000
UNSIGNED = "its lists are not those that were signed"
SLOWEST = "rounds for the slowest verdict"


def name_of(batch: Batch) -> str:
    return f"epoch {batch.id.epoch}, cascade {batch.id.cascade}, round {batch.id.round}"


class Audit:
    def __init__(self, run: Run) -> None:
        self.run, self.params = run, run.network.genesis.params
        self.broken: defaultdict[str, list[str]] = defaultdict(list)
        # The findings that a starved host may have caused, each with its promise.
        self.starved: set[tuple[str, str]] = set()
        self.counts: Counter[str] = Counter()
        self.epochs: dict[int, Value] = {}
        # The first round in which each relay was seen to lie.
        self.lies: dict[bytes, int] = {}
        # By link and epoch, the first batch's round that witnesses saw lost, or that was refused.
        self.failed_links: dict[tuple[frozenset[bytes], int], int] = {}
        self.carriers: set[bytes] = set()
        self.counts["turned away before the upload"] = run.record.turned_away
        self.counts["rounds in which the host was starved"] = len(run.starved)
        self.check_served()
        for one in run.record.tries:
            self.check_try(one)
        self.counts["seats that carried packets"] = len(self.carriers)
        self.check_recalls()
        self.check_sanctions()
        self.check_rests()
        self.check_cuts()
        self.broken.update(check_repairs(self.epochs, self.params, self.counts))
        self.check_files()
        self.check_messages()
        if not self.counts["delivered in time"] or not run.shown:
            self.broken["nothing arrived"].append("so the record shows nothing")

    def broke_by_time(self, promise: str, case: str, first: float, last: float) -> None:
        """A finding that a host could cause by holding the run up between these rounds."""
        self.broken[promise].append(case)
        if any(first - 1 <= round_ <= last for round_ in self.run.starved):
            self.starved.add((promise, case))

    def unexplained(self) -> list[tuple[str, str]]:
        found = [(promise, case) for promise, cases in self.broken.items() for case in cases]
        return [one for one in found if one not in self.starved]

    def part(self, relay: bytes) -> Json:
        return self.run.cast["relays"][relay.hex()]

    def seat(self, authority: bytes) -> Json:
        return self.run.cast["authorities"][authority.hex()]

    def faults(self, role: str, first: float, last: float) -> Iterator[Json]:
        """The scenario's faults that could have stopped a node at some time between two rounds.

        Each has the round in which it `began`, and the `rounds` that it lasted.
        """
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
                if began <= last and first <= over:
                    yield fault | {"began": began, "rounds": rounds}
                at += fault.get("every_s", inf)

    def faults_of(self, part: Json, role: str, first: float, last: float) -> list[Json]:
        return [one for one in self.faults(role, first, last) if one["kind"] in part["faults"]]

    def is_unsound(self, part: Json, role: str, first: float, last: float) -> bool:
        return bool(part["behaviour"] or self.faults_of(part, role, first, last))

    def verdict_due(self, batch: Batch, seat: bytes) -> float:
        """A sound entry and gateway give the verdict in time, unless a relay keeps failing. Witnesses do else."""
        first = int(batch.id.round)
        span = (first, first + VERDICT_ROUNDS)
        parts = [self.part(relay) for relay in batch.relays]
        keeps_failing = any(
            sum(one["kind"] != "restart" for one in self.faults_of(part, "relay", *span)) > 1
            for part in parts
        )
        ends = (parts[0], "relay"), (self.seat(seat), "authority"), (self.seat(seat), "witness")
        if not keeps_failing and not any(self.is_unsound(*end, *span) for end in ends):
            return span[1]
        honest = sum(not part["behaviour"] for part in self.run.cast["authorities"].values())
        for start in range(first, ceil(self.run.record.ended)):
            end = start + VERDICT_ROUNDS
            faults = (*self.faults("witness", start, end), *self.faults("authority", start, end))
            if honest - sum(fault["count"] for fault in faults) > self.run.network.liars:
                return end
        return inf

    def is_fair(self, fate: Fate, round_: int) -> bool:
        span, seats = (round_, round_ + fate.rounds), self.run.network.genesis.seats
        if any(self.is_unsound(self.part(relay), "relay", *span) for relay in fate.relays):
            return True
        if fate.mailbox is None:
            return False
        if fate.mailbox < len(seats):
            return self.is_unsound(self.seat(seats[fate.mailbox].authority), "authority", *span)
        # A newsroom must do without one replica.
        return sum(fault["count"] for fault in self.faults("mailbox", *span)) > 1

    def batch_of(self, one: Try) -> Batch:
        batch = one.batch()
        return Batch(self.run.network, self.run.record.directories[batch.epoch], batch)

    def check_try(self, one: Try) -> None:
        batch, heard = self.batch_of(one), one.heard()
        name = name_of(batch)
        self.counts["sent"] += 1
        is_seat_honest = not self.seat(one.seat)["behaviour"]
        try:
            require_signed(heard[0][1][1].placard, batch.relays[0])
            tokens = {body for _, (kind, body) in heard if kind == "Taken"}
            require(tokens <= {one.loop.token()}, "the token is not this packet's")
        except Broken as error:
            if is_seat_honest and not self.part(batch.relays[0])["behaviour"]:
                self.broken["false welcome"].append(f"{name}: {error}")
        acceptance = next((body for _, (kind, body) in heard if kind == "Accepted"), None)
        if acceptance is None:
            return
        try:
            batch.require_own(acceptance.receipt, 0)
            require_placed(acceptance.receipt.input, one.loop.digests[:1], acceptance.path)
        except Broken as error:
            if is_seat_honest and not self.part(batch.relays[0])["behaviour"]:
                self.broken["false receipt"].append(f"{name}: {error}")
            return
        self.counts["accepted"] += 1
        self.carriers.add(one.seat)
        self.counts["accepted in a later part"] += batch.id.part > 0
        self.counts["accepted in a long batch"] += acceptance.receipt.input.count >= LONG_BATCH
        fates = [(at, fate) for at, said in heard if (fate := batch.fate(said, one.loop))]
        self.check_fates(batch, one.seat, fates)

    def check_fates(self, batch: Batch, seat: bytes, fates: list[tuple[float, Fate]]) -> None:
        """All that was heard of an accepted packet, each with its time."""
        round_, name = batch.id.round, name_of(batch)
        arrived = min((at for at, fate in fates if not fate.relays), default=inf)
        namings = [fate for _, fate in fates if fate.relays]
        named = min((at for at, fate in fates if fate.relays), default=inf)
        for fate in namings:
            if fate.kind in ("proof", "omission"):
                self.lies[fate.relays[0]] = min(round_, self.lies.get(fate.relays[0], round_))
            if fate.kind in ("seen", "refusal") and len(fate.relays) == 2:
                self.failed_links.setdefault((frozenset(fate.relays), batch.id.epoch), round_)
            if not self.is_fair(fate, round_):
                whom = [self.part(relay)["name"] for relay in fate.relays]
                self.broke_by_time(
                    "sound link named", f"{name}: {fate.kind}, {whom}", round_, named
                )
        if arrived <= round_ + DELIVERY_ROUNDS:
            self.counts["delivered in time"] += 1
        elif namings:
            self.counts[f"named by {namings[0].kind}"] += 1
            self.counts[SLOWEST] = max(self.counts[SLOWEST], ceil(named - round_))
            if named > self.verdict_due(batch, seat) + CALL_ROUNDS + REST_ROUNDS:
                self.broke_by_time(
                    "verdict late", f"{name}: {named - round_:.1f} rounds", round_, named
                )
        elif arrived < inf:
            self.broke_by_time(
                "delivered late", f"{name}: {arrived - round_:.1f} rounds", round_, arrived
            )
        elif round_ + OPEN_ROUNDS > self.run.record.ended:
            self.counts["still open when the run ended"] += 1
        else:
            self.broken["lost in silence"].append(name)

    def check_recalls(self) -> None:
        """A relay that has lost its disk since the batch answers only witnesses, with a refusal."""
        for one, hop, said, at in self.run.record.recalls:
            batch = self.batch_of(one)
            part = self.part(batch.relays[hop])
            has_lost_it = any(
                # A fault takes effect up to a round after its time, or when it ends.
                fault["kind"] in LOST_DISKS
                and batch.id.round <= fault["began"] + fault["rounds"] + 1
                for fault in self.faults_of(part, "relay", batch.id.round, at)
            )
            if part["behaviour"] or has_lost_it:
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
                head.rebuilt = raw[-1]  # The record's last field.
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

    def answerable(self, relay: bytes, epoch: int) -> tuple[int, int]:
        """The rounds for which a document can charge a relay: four terms, less what has been judged."""
        earlier = [head for before, head in sorted(self.epochs.items()) if before < epoch]
        directories = [head.certified.directory for head in earlier]
        draws = [
            one.starts for one in directories if one.params.epoch_rounds == self.params.epoch_rounds
        ]
        judged = [one.judged for head in earlier[-1:] for one in head.members if one.id == relay]
        since = [one.starts for one in directories if one.epoch in judged]
        return max([0, *draws[-4:-3], *since]), self.epochs[epoch].certified.directory.starts

    def has_earned_suspension(self, part: Json, first: int, last: int) -> bool:
        """By more lapses than are free, by outlasting witnesses' questions, or by a second receipt."""
        has_lapsed_often = len(self.faults_of(part, "relay", 0, last)) > FREE_LAPSES
        return bool(part["behaviour"]) or any(
            has_lapsed_often
            or one["rounds"] >= ASKING_ROUNDS - 1
            or one["kind"] in LOST_DISKS | FAILING_DISKS
            for one in self.faults_of(part, "relay", first, last)
        )

    def check_sanctions(self) -> None:
        was_suspended: set[bytes] = set()
        for epoch, head in sorted(self.epochs.items()):
            directory, expelled = head.certified.directory, standing(head, "Expelled")
            suspended = standing(head, "Suspended")
            placed = {relay.id for cascade in directory.cascades for relay in cascade}
            for relay in sorted({member.id for member in head.members} | placed | {*self.lies}):
                part, lied = self.part(relay), self.lies.get(relay, inf)
                case, span = f"{part['name']} in epoch {epoch}", self.answerable(relay, epoch)
                if relay in expelled and not part["behaviour"]:
                    self.broken["honest relay expelled"].append(case)
                if relay in placed & (expelled | suspended):
                    self.broken["sanctioned relay placed"].append(case)
                if relay in suspended - was_suspended and not self.has_earned_suspension(
                    part, *span
                ):
                    self.broke_by_time("sound relay suspended", case, *span)
                if relay not in expelled and lied + COMPLAINT_ROUNDS <= directory.starts:
                    self.broke_by_time("liar expelled late", case, lied, directory.starts)
            was_suspended = suspended
            self.counts["expelled"] = len(expelled)

    def check_rests(self) -> None:
        """By the lab's lists. An honest relay rests only beside a hostile one, or for its own fault."""
        listed = {one["epoch"]: one for some in self.run.documents.values() for one in some}
        before: set[frozenset[str]] = set()
        for epoch in sorted(listed.keys() & self.epochs.keys()):
            one, head = listed[epoch], self.epochs[epoch]
            rests = {
                *map(frozenset, one["resting"]),
                *(frozenset([id_]) for id_ in one["resting_alone"]),
            }
            placed = {relay for cascade in cascades_of(head) for relay in cascade}
            for rest in rests:
                ends = [bytes.fromhex(id_) for id_ in sorted(rest)]
                parts = [self.part(end) for end in ends]
                case = f"{[part['name'] for part in parts]} in epoch {epoch}"
                if placed.intersection(ends):
                    self.broken["sanctioned relay placed"].append(case)
                if rest in before or any(part["behaviour"] for part in parts):
                    continue
                starts = head.certified.directory.starts
                span = (starts - RESTING_TERMS * self.params.epoch_rounds - PLEA_ROUNDS, starts)
                if len(ends) == 2 or not self.is_unsound(parts[0], "relay", *span):
                    self.broke_by_time("sound relay rested", case, *span)
            self.counts["rests"] += len(rests - before)
            before = rests

    def check_cuts(self) -> None:
        """A link that lost or refused a batch is cut by the first draw that is late enough."""
        for (ends, epoch), round_ in self.failed_links.items():
            later = [head for number, head in sorted(self.epochs.items()) if number > epoch]
            for head in later:
                if ends in cuts_of(head) or ends & standing(head, "Expelled"):
                    self.counts["named links cut"] += 1
                    break
                directory = head.certified.directory
                if (
                    directory.seed == directory.term_seed
                    and round_ + OPEN_ROUNDS <= directory.starts
                ):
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
