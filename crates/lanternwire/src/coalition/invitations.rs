//! An authority's notes of the invitations that it has signed. The network learns of one only when it
//! is used, and a note holds nothing that would redeem it.

use anyhow::{Context, Result, ensure};
use lanternwire_directory::Record;
use lanternwire_founding::Petition;
use lanternwire_node::files;
use lanternwire_protocol::{Invitation, Network, codec};

use super::petitions::round_at;
use super::{Sponsor, now_ms, read_value};

/// In the authority's folder, with a file for each ticket.
const NOTES: &str = "invitations";

impl Sponsor {
    /// The signature holds whether or not this works.
    pub(super) fn note(&self, petition: &Petition) {
        let Petition::Relay(ticket) = petition else { return };
        let folder = self.home.join(NOTES);
        let path = folder.join(ticket.invitation.ticket.to_string());
        let written = files::claim_folder(&self.home)
            .and_then(|_| files::claim_folder(&folder))
            .and_then(|_| files::write(&path, &codec::encode(&ticket.invitation)));
        if let Err(why) = written {
            eprintln!("`coalition show` won't list this invitation: {why}");
        }
    }

    /// Those that have not been used or withdrawn, and have not expired.
    pub(super) fn open_invitations(
        &self,
        network: &Network,
        record: &Record,
    ) -> Result<Vec<Invitation>> {
        let is_ours = self.open()?.network.id() == network.id();
        ensure!(is_ours, "{} is an authority of another network", self.home.display());
        let (folder, mut all) = (self.home.join(NOTES), Vec::<Invitation>::new());
        if folder.exists() {
            let entries = folder.read_dir().with_context(|| folder.display().to_string())?;
            for path in entries.flatten().map(|entry| entry.path()) {
                all.push(read_value(&path, "a note of an invitation")?);
            }
        }
        all.retain(|one| {
            one.expires >= round_at(network, now_ms())
                && !record.withdrawn.contains(&one.ticket)
                && record.members.iter().all(|member| member.ticket != Some(one.ticket))
        });
        all.sort_by_key(|one| (one.expires, one.ticket));
        Ok(all)
    }
}
