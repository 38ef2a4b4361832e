//! Rules 5, which went by the version that the charter names, as all earlier ones did.

use lanternwire_directory::steps::Rulebook;
use lanternwire_protocol::{Roster, Rules, Version};

#[derive(Debug)]
pub(crate) struct Fifth;

impl Rulebook for Fifth {
    fn rules(&self) -> Rules {
        Rules::FIFTH
    }

    by_stated_version!();
}

pub(super) fn has_third_version(last: &Roster) -> bool {
    last.charter().version >= Version(3)
}

/// The methods of a [`Rulebook`] that differ under versions 1 and 2.
macro_rules! by_stated_version {
    () => {
        fn version(&self, last: &lanternwire_protocol::Roster) -> lanternwire_protocol::Version {
            last.charter().version
        }

        /// An admission named no listing.
        fn listing(
            &self,
            last: &lanternwire_protocol::Roster,
            root: lanternwire_protocol::NodeId,
        ) -> Option<lanternwire_protocol::Digest> {
            super::fifth::has_third_version(last).then(|| last.listing_of(root))
        }

        /// A replaced root key could be listed again.
        fn bar_replaced(
            &self,
            last: &lanternwire_protocol::Roster,
            root: lanternwire_protocol::NodeId,
            record: &mut lanternwire_directory::Record,
        ) {
            record.withdrawn.extend(super::fifth::has_third_version(last).then_some(root));
        }

        /// A setback answered for every dispute while it was recent.
        fn is_over(
            &self,
            last: &lanternwire_protocol::Roster,
            setback: &lanternwire_protocol::Setback,
            round: lanternwire_protocol::Round,
        ) -> bool {
            super::fifth::has_third_version(last) && setback.is_over_by(round)
        }

        /// Evidence against a drawn link lapsed like any other.
        fn lasts_the_term(
            &self,
            ledger: &lanternwire_directory::Ledger,
            epoch: lanternwire_protocol::Epoch,
        ) -> bool {
            super::fifth::has_third_version(ledger.roster()) && self.is_of_last_draw(ledger, epoch)
        }
    };
}

pub(super) use by_stated_version;
