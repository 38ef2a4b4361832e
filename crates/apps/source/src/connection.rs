//! Whether packets are getting through, and if not, what stands in the way.
//!
//! It is judged from the traffic that the phone has anyway. A probe would show that someone was
//! looking at the screen.

use std::time::Duration;

use lanternwire_client::Unusable;
use lanternwire_transport::reach::{Failure, Reach, Regained};

/// How long a phone that has just started waits for its first answer before it blames anything.
const FIRST_ANSWER: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
#[serde(rename_all = "snake_case")]
#[cfg_attr(feature = "bindings", derive(uniffi::Enum))]
pub enum Connection {
    Working,
    /// Nothing seems wrong, but it has yet to get the time, a directory and keys, or to get a
    /// packet through since it was cut off.
    Starting,
    Offline,
    /// The servers' names can't be looked up.
    Nameless,
    Blocked,
    /// Something answers in the servers' place.
    Portal,
    /// Connections open, and nothing comes back.
    Silent,
    /// Some server answers, and no packet has come back for a while.
    Outage,
    /// The proxy can't be reached, or is no proxy of its kind.
    NoProxy,
    /// The proxy wants another user name or password.
    ProxyLogin,
    /// The proxy gives no connection to any server.
    ProxyBlocked,
    /// Tor's SOCKS port was named as an HTTP proxy.
    ProxyIsSocks,
    /// The servers run a newer release, so this program must be upgraded.
    Outdated,
    /// The servers run an older release.
    ServersOutdated,
    /// By this device's date, the keys that sign the servers' list have expired.
    Expired,
}

/// What a [`Connection`] is judged from, besides the driver's [`Reach`].
pub struct Signs {
    pub ready: bool,
    /// How long since a packet was answered. Before the first, since the start or its downloads.
    pub unanswered: Duration,
    pub slot: Duration,
    /// The longest that a packet may take.
    pub delivery: Duration,
}

impl Connection {
    pub(crate) fn judge(signs: &Signs, reach: &Reach) -> Self {
        let patience = if reach.answered { signs.slot + signs.delivery } else { FIRST_ANSWER };
        let stuck_after = 2 * signs.slot + signs.delivery;
        let is_stuck = signs.unanswered > stuck_after;
        // Dead servers fail calls in runs, between the answers of the living. Such a run says nothing
        // of the phone's own network if it was short, or if packets had stopped before it began.
        let is_outages = |run: &Regained| {
            use Failure::{NoAnswer, NoConnection, NoName, NoTunnel};
            matches!(run.failure, NoAnswer | NoConnection | NoName | NoTunnel)
                && (run.quiet <= patience || signs.unanswered > run.since + run.quiet + stuck_after)
        };
        // Nor does the next, until it is much longer.
        let usual =
            reach.regained.filter(|run| is_stuck && is_outages(run)).map(|run| 2 * run.quiet);
        let cut_off = reach.quiet > patience.max(usual.unwrap_or_default());
        // Packets that failed while the phone's own network was in the way show no outage.
        let is_back = reach.regained.is_some_and(|run| !is_outages(&run) && run.since <= patience)
            && !reach.is_failing();
        match reach.commonest_failure() {
            Some((Failure::NoRoute, run)) if cut_off || run >= Reach::RUN => Self::Offline,
            Some((Failure::Foreign, run)) if cut_off || run >= Reach::RUN => Self::Portal,
            Some((Failure::Newer, run)) if cut_off || run >= Reach::RUN => Self::Outdated,
            Some((Failure::Older, run)) if cut_off || run >= Reach::RUN => Self::ServersOutdated,
            Some((Failure::ProxyLogin, _)) => Self::ProxyLogin,
            Some((Failure::ProxyIsSocks, _)) => Self::ProxyIsSocks,
            Some((Failure::NoProxy, run)) if cut_off || run >= Reach::RUN => Self::NoProxy,
            Some((Failure::NoTunnel, _)) if cut_off => Self::ProxyBlocked,
            Some((Failure::NoName, _)) if cut_off => Self::Nameless,
            Some((Failure::NoConnection, _)) if cut_off => Self::Blocked,
            Some((Failure::NoAnswer, _)) if cut_off => Self::Silent,
            _ if is_stuck && !is_back => Self::Outage,
            _ if signs.ready && !is_stuck => Self::Working,
            _ => Self::Starting,
        }
    }

    /// An expired directory explains a phone that doesn't work. One liar can show it to any other.
    pub(crate) fn given(self, refuses: Option<Unusable>) -> Self {
        match (self, refuses) {
            (_, Some(Unusable::Version)) => Self::Outdated,
            (Self::Starting | Self::Outage, Some(Unusable::Expired)) => Self::Expired,
            _ => self,
        }
    }

    /// What is wrong and what to do, or `None` if nothing is.
    pub fn trouble(self) -> Option<&'static str> {
        Some(match self {
            Self::Working | Self::Starting => return None,
            Self::Offline => "This device is offline. Connect it to the internet.",
            Self::Nameless => {
                "The servers' names can't be looked up. This device may be offline, or this \
                 network may block them."
            }
            Self::Blocked => {
                "Lanternwire's servers can't be reached. This network may block their ports or want \
                 you to sign in, or Lanternwire may have an outage. Try another network."
            }
            Self::Portal => {
                "This network answers in the servers' place, as a Wi-Fi sign-in page does. Open \
                 any website to sign in, or try another network."
            }
            Self::Silent => {
                "Connections open, but nothing answers. Lanternwire may have an outage, or a proxy \
                 or a Wi-Fi sign-in page may be in the way."
            }
            Self::Outage => {
                "Lanternwire has an outage: its servers can be reached, but they are not carrying \
                 messages. Nothing is wrong with this device."
            }
            Self::Outdated => {
                "Lanternwire's servers run a newer version than this one. Upgrade this program, from \
                 where you first got it. It keeps your messages."
            }
            Self::ServersOutdated => {
                "Lanternwire's servers run an older version than this one, and the coalition has yet \
                 to upgrade them. Nothing is wrong with this device."
            }
            Self::Expired => {
                "By this device's date, the servers' keys have expired, so nothing is sent. Check \
                 the date. If it is right, try another network."
            }
            Self::NoProxy => {
                "The proxy can't be reached, and nothing is sent without it. Check that it is \
                 running, its address, and whether it is a SOCKS5 or an HTTP proxy."
            }
            Self::ProxyLogin => {
                "The proxy wants another user name or password. Give them in its address, as in \
                 http://NAME:PASSWORD@HOST:PORT."
            }
            Self::ProxyBlocked => {
                "The proxy doesn't connect to Lanternwire's servers. It may allow only some ports, \
                 or be offline itself, or Lanternwire may have an outage. Try another proxy, or Tor \
                 with a bridge."
            }
            Self::ProxyIsSocks => {
                "The proxy answers as Tor's SOCKS port does. Write socks5h:// before its address, \
                 as in ALL_PROXY=socks5h://127.0.0.1:9050."
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_outage_is_certain_only_while_some_server_answers() {
        let judge = |unanswered, quiet| {
            let [unanswered, quiet, slot, delivery] =
                [unanswered, quiet, 48, 40].map(Duration::from_secs);
            let failures = [(Failure::NoAnswer, 9)].into();
            let regained = Some(Regained { since: quiet, quiet, failure: Failure::NoRoute });
            let reach = Reach { answered: true, quiet, failures, regained };
            Connection::judge(&Signs { ready: true, unanswered, slot, delivery }, &reach)
        };
        assert_eq!(judge(60, 60), Connection::Working);
        assert_eq!(judge(200, 60), Connection::Outage);
        assert_eq!(judge(200, 200), Connection::Silent);
    }

    /// No packet has come back for ten minutes, and `since` seconds ago a run of failures ended.
    fn after_a_run(failure: Failure, quiet: u64, since: u64) -> Connection {
        let [unanswered, quiet, since, slot, delivery] =
            [600, quiet, since, 48, 40].map(Duration::from_secs);
        let regained = Some(Regained { since, quiet, failure });
        let failures =
            [(Failure::NoConnection, 1)].into_iter().filter(|_| failure != Failure::Foreign);
        let reach = Reach { answered: true, quiet: since, failures: failures.collect(), regained };
        Connection::judge(&Signs { ready: true, unanswered, slot, delivery }, &reach)
    }

    #[test]
    fn the_time_behind_a_sign_in_page_is_not_called_an_outage() {
        assert_eq!(after_a_run(Failure::Foreign, 10, 50), Connection::Starting);
        assert_eq!(after_a_run(Failure::Foreign, 10, 100), Connection::Outage);
    }

    #[test]
    fn calls_to_dead_relays_do_not_interrupt_the_notice_of_an_outage() {
        assert_eq!(after_a_run(Failure::NoConnection, 48, 1), Connection::Outage);
        assert_eq!(after_a_run(Failure::NoConnection, 200, 1), Connection::Outage);
        assert_eq!(after_a_run(Failure::NoConnection, 150, 150), Connection::Outage);
        assert_eq!(after_a_run(Failure::NoConnection, 100, 250), Connection::Blocked);
        assert_eq!(
            after_a_run(Failure::NoConnection, 500, 1),
            Connection::Starting,
            "it was blocked"
        );
    }
}
