//! When the next charter may be brought in, and what that does to a document.
//! See "Charters" in `docs/spec/documents.md`.

use lanternwire_founding::Beacon;
use lanternwire_protocol::{
    Amendment, BadCharter, Change, Charter, Directory, MAX_MAILBOXES, Params, Seat, SeatKeys,
    Signed, fold,
};

use crate::intake::addresses;
use crate::item::Subject;
use crate::{BadChange, Checked, Item, Ledger, Record};

impl Ledger {
    pub(crate) fn amendment_subject(&self, amendment: &Amendment) -> Result<Subject, BadChange> {
        let Amendment { signed, joining, dealing } = amendment;
        let (roster, charter) = (self.roster(), &signed.charter);
        let last = roster.charter();
        if !self.rulebook.rules().has_fifth_layout() {
            return Err(BadChange::Malformed("these rules have no charters"));
        } else if roster.charters.iter().any(|one| one.charter == *charter) {
            return Err(BadChange::Applied);
        } else if charter.serial <= last.serial {
            return Err(BadChange::Overtaken);
        }
        charter.check_after(last)?;
        let staying = roster.seats.iter().filter(|seat| charter.has_root(seat.signer));
        let mut seats = staying.chain(joining);
        if !seats.clone().map(|seat| seat.signer).eq(charter.roots())
            || seats.any(|seat| charter.retires(SeatKeys::of(seat)))
            || charter.beacon != dealing.as_ref().map_or(last.beacon, |one| one.digest())
        {
            return Err(BadChange::Malformed("its seats or its key are not its charter's"));
        }
        self.check_joining(joining, charter)?;
        Ok(Subject::Charter)
    }

    /// Whether new seats can sit beside each other, and beside those that stay under this charter.
    pub fn check_joining(&self, all: &[Signed<Seat>], charter: &Charter) -> Result<(), BadChange> {
        let staying = self.roster().seats.iter().filter(|seat| charter.has_root(seat.signer));
        for (at, new) in all.iter().enumerate() {
            self.check_seat(new)?;
            let keys = |seat: &Signed<Seat>| [seat.signer, seat.body.authority, seat.body.witness];
            let shares_a_key = |seat| keys(seat).iter().any(|key| keys(new).contains(key));
            let clashes = |seat: &Signed<Seat>| {
                fold(&seat.body.name) == fold(&new.body.name)
                    || addresses(&seat.body).iter().any(|one| addresses(&new.body).contains(one))
            };
            if all[..at].iter().any(shares_a_key) {
                return Err(BadChange::Malformed("two of the new seats share a key"));
            } else if staying.clone().chain(&all[..at]).any(clashes) {
                return Err(BadChange::Malformed(
                    "another seat has the new seat's name or address",
                ));
            } else if usize::from(self.roster().mailbox_count()) + at >= MAX_MAILBOXES {
                return Err(BadChange::Full("mailboxes"));
            }
        }
        Ok(())
    }

    /// The costly half of the check.
    pub(crate) fn check_ratified(&self, amendment: &Amendment) -> Result<(), BadChange> {
        let Amendment { signed, joining, dealing } = amendment;
        let charter = signed.check_after(self.roster().charter())?;
        if joining.iter().any(|seat| seat.check().is_err()) {
            return Err(BadChange::Malformed("the new seat's signature is not valid"));
        }
        let Some(dealing) = dealing else { return Ok(()) };
        let beacon = Beacon::new(self.network(), charter, dealing);
        let beacon = beacon.map_err(|_| BadChange::Malformed("its key doesn't suit its seats"))?;
        let got = signed.signers_among(charter);
        let want = Beacon::confirmations(charter, beacon.threshold());
        (got >= want)
            .then_some(())
            .ok_or(BadCharter::UnderSigned { whose: "new", got, want }.into())
    }
}

/// The amendment that a draw from these reports brings in.
///
/// An authority reports no version that its seat doesn't speak, so for a switch only the reports that hold
/// the amendment count.
pub(crate) fn due<'a>(
    ledger: &Ledger,
    checked: &Checked,
    items: &[(Subject, &'a Item)],
) -> Option<&'a Amendment> {
    let amendment = first(items)?;
    let (charter, basis) = (&amendment.signed.charter, checked.basis());
    let speaks = |seat: &Seat| {
        let bits = checked.report_of(seat)?;
        let mut held = basis.items.iter().enumerate().filter(|(at, _)| bits.get(*at));
        let holds = held.any(|(_, item)| item.charter() == Some(charter));
        Some(if holds { charter.version } else { ledger.rulebook.version(ledger.roster()) })
    };
    ledger.charters_obstacle(charter, speaks).is_none().then_some(amendment)
}

pub(crate) fn first<'a>(items: &[(Subject, &'a Item)]) -> Option<&'a Amendment> {
    items.iter().find_map(|(_, item)| match item {
        Item::Change(Change::Charter(amendment)) => Some(&**amendment),
        _ => None,
    })
}

pub(crate) fn enact(amendment: &Amendment, directory: &mut Directory, record: &mut Record) {
    let Amendment { signed, joining, dealing } = amendment;
    directory.former = directory.seats.clone();
    directory.change_seats(&signed.charter, joining);
    directory.params = Params { rules: directory.params.rules, ..signed.charter.params };
    directory.charters.push(signed.clone());
    if dealing.is_some() {
        record.dealing.clone_from(dealing);
    }
}
