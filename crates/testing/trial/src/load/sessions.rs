//! Which of a machine's calls open connections, as far as its actions show that.

use std::collections::HashMap;

use lanternwire_machine::{Action, Connection, Session, Site};

/// The sites that each session has called. Never iterated.
#[derive(Default)]
pub struct Sessions(HashMap<Session, Vec<Site>>);

impl Sessions {
    /// Takes each action in turn. A connection that breaks and is opened again counts once.
    pub fn opens(&mut self, action: &Action) -> bool {
        match action {
            Action::Call { connection: Connection::Shared(session), to, .. } => {
                let sites = self.0.entry(*session).or_default();
                let is_new = !sites.contains(to);
                // A phone keeps only its home's, and a try calls only a few seats.
                if is_new {
                    sites.truncate(lanternwire_client::MOST_SEATS);
                    sites.insert(0, to.clone());
                }
                is_new
            }
            Action::Call { .. } => true,
            Action::EndSession(session) => {
                self.0.remove(session);
                false
            }
            _ => false,
        }
    }
}
