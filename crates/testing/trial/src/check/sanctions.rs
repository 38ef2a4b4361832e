//! What the documents did: one for each epoch, and none harms a relay or a link that gave no cause.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use lanternwire_directory::{Conduct, Cut};
use lanternwire_protocol::{Epoch, NodeId, Round, Schedule};
use serde::Serialize;

use super::cheats::AWAITS_A_DRAW;
use super::excuse::overlap;
use super::packets::names;
use super::timely::Pace;
use super::{Caught, Findings, Run, list};
use crate::{Charge, ChargeKind, Document, Fault, FaultKind, Node, Role};

/// A relay may learn of its own trouble this long after it has ended.
const PLEADING_ROUNDS: u64 = 4;

#[derive(Clone, Debug, Serialize)]
pub struct Sanctions {
    pub epochs: usize,
    pub expelled: Vec<Sanction>,
    pub suspended: Vec<Sanction>,
    /// Each pair, or relay alone, that began a rest.
    pub rested: Vec<Sanction>,
    /// The most honest relays that rested at once.
    pub resting_honest: usize,
    pub cuts: Vec<Sanction>,
    /// Cuts between two honest relays that no outage of either could have caused, of links that
    /// were timely and of the rest.
    pub sound_links_cut: usize,
    pub untimely_links_cut: usize,
    pub cheats: Vec<Caught>,
    /// The worst of the cheats that harmed packets.
    pub rounds_to_closed_cascade: Option<u64>,
    /// The worst of the cheats that were expelled.
    pub documents_to_expulsion: Option<u64>,
    pub harmed: u64,
}

/// A sanction, and the document in which it begins.
#[derive(Clone, Debug, Serialize)]
pub struct Sanction {
    pub relays: String,
    pub epoch: Epoch,
    pub at_s: f64,
    /// For a rest, what led to it.
    #[serde(skip_serializing_if = "String::is_empty")]
    pub why: String,
    #[serde(skip)]
    pub(super) nodes: Vec<Node>,
    #[serde(skip)]
    starts: Round,
}

impl Run<'_> {
    pub(super) fn sanctions(&self, findings: &mut Findings) -> Sanctions {
        let expelled = self.first_listed(|one| one.expelled.iter().map(|id| vec![*id]).collect());
        let suspended = self.first_listed(|one| one.suspended.iter().map(|id| vec![*id]).collect());
        let cuts = self.first_listed(|one| one.cuts.iter().map(|ends| ends.to_vec()).collect());
        let say = |one: &Sanction| format!("{} in epoch {}", one.relays, one.epoch);
        let honest = |one: &&Sanction| one.nodes.iter().all(|node| self.cast.plan.is_honest(*node));
        findings.broke("honest relays expelled", expelled.iter().filter(honest).map(say));
        let sound = suspended.iter().filter(honest).filter(|one| !self.is_suspension_excused(one));
        findings.broke("sound relays suspended", sound.map(say));
        findings.broke("relays charged with more lapses than they had faults", self.overcharged());
        let mut rested = self.first_listed(Document::rests);
        rested.iter_mut().for_each(|one| one.why = self.why_rested(&one.nodes, one.epoch));
        let explain = |one: &Sanction| format!("{} ({})", say(one), one.why);
        let pairs = rested.iter().filter(honest).filter(|one| one.nodes.len() == 2);
        findings.broke("honest relays that rested as a pair", pairs.map(explain));
        let alone = rested.iter().filter(honest).filter(|one| one.nodes.len() == 1);
        let sound = alone.filter(|one| !self.is_rest_excused(one));
        findings.broke("sound relays that rested alone", sound.map(explain));
        findings.broke("documents that place a resting relay", self.epochs_where(places_resting));
        findings.broke("documents with a cut link in a cascade", self.epochs_where(keeps_a_cut));
        let faultless = cuts.iter().filter(honest).filter(|one| !self.is_cut_excused(one));
        let at = |pace| faultless.clone().filter(move |one| self.pace_when_cut(one) == pace);
        let sound_links_cut = at(Pace::Timely).count();
        let untimely_links_cut = faultless.clone().count() - sound_links_cut;
        findings.broke("sound links cut", at(Pace::Timely).map(say));
        findings.broke("untimely links cut", at(Pace::Untimely).map(say));
        findings.untimely.extend(list("overloaded links cut", at(Pace::Overloaded).map(say)));
        findings.broke("expelled relays that came back", self.returned(&expelled));
        findings.broke("epochs with two documents", self.forks());
        if self.quorum_survives() {
            let (waiting, escaped): (Vec<_>, Vec<_>) =
                self.escaped().into_iter().partition(|one| one.ends_with(AWAITS_A_DRAW));
            findings.broke("cheats that escaped", escaped);
            findings.notes.extend(list("cuts that the run ended too soon to show", waiting));
        } else {
            findings.notes.push("no quorum of authorities outlived the run".to_owned());
        }
        let acted = self.record.cheats.iter();
        let cheats: Vec<_> =
            acted.filter_map(|(node, one)| self.caught(*node, one, &expelled)).collect();
        findings.notes.extend(list("hostile relays that no cascade took", self.benched()));
        let harmful = cheats.iter().filter(|cheat| cheat.harmed > 0);
        Sanctions {
            epochs: self.epochs.len(),
            sound_links_cut,
            untimely_links_cut,
            rounds_to_closed_cascade: harmful.filter_map(|one| one.rounds_to_closed_cascade).max(),
            documents_to_expulsion: cheats
                .iter()
                .filter_map(|one| one.documents_to_expulsion)
                .max(),
            harmed: cheats.iter().map(|cheat| cheat.harmed).sum(),
            expelled,
            suspended,
            rested,
            resting_honest: self.resting_honest(),
            cuts,
            cheats,
        }
    }

    fn first_listed(&self, listed: impl Fn(&Document) -> Vec<Vec<NodeId>>) -> Vec<Sanction> {
        let (mut last, mut all) = (BTreeSet::new(), Vec::new());
        for (epoch, document) in &self.epochs {
            let before = std::mem::replace(&mut last, BTreeSet::from_iter(listed(document)));
            for ids in last.difference(&before) {
                let nodes: Vec<_> = ids.iter().filter_map(|id| self.cast.node(*id)).collect();
                let (relays, starts) = (names(nodes.clone()), document.certified.directory.starts);
                all.push(Sanction {
                    relays,
                    epoch: *epoch,
                    at_s: self.seconds(starts),
                    why: String::new(),
                    nodes,
                    starts,
                });
            }
        }
        all
    }

    fn resting_honest(&self) -> usize {
        let is_honest =
            |id: &&NodeId| self.cast.node(**id).is_some_and(|node| self.cast.plan.is_honest(node));
        let count = |one: &&Document| one.rests().iter().flatten().filter(is_honest).count();
        self.epochs.values().map(count).max().unwrap_or(0)
    }

    fn epochs_where(&self, holds: fn(&Document) -> bool) -> impl Iterator<Item = String> {
        self.epochs.iter().filter(move |(_, one)| holds(one)).map(|(epoch, _)| epoch.to_string())
    }

    fn returned(&self, expelled: &[Sanction]) -> Vec<String> {
        let back = |one: &&Sanction| {
            let ids: Vec<_> = one.nodes.iter().filter_map(|node| self.cast.id(*node)).collect();
            self.epochs.range(one.epoch..).any(|(_, later)| {
                let placed = |id: &NodeId| later.certified.directory.place_of(*id).is_some();
                ids.iter().any(|id| placed(id) || !later.expelled.contains(id))
            })
        };
        expelled.iter().filter(back).map(|one| one.relays.clone()).collect()
    }

    /// Only certified documents are recorded, so two for an epoch are a fork whoever served them.
    fn forks(&self) -> Vec<String> {
        let mut digests = BTreeMap::<Epoch, BTreeSet<_>>::new();
        for (epoch, _, digest) in &self.record.served {
            digests.entry(*epoch).or_default().insert(digest);
        }
        digests.into_iter().filter(|(_, all)| all.len() > 1).map(|one| one.0.to_string()).collect()
    }

    fn lapses(&self, relay: NodeId, by: Epoch) -> usize {
        self.epochs.range(..=by).filter(|(_, one)| one.lapsed.contains(&relay)).count()
    }

    /// Nobody else can bring about an honest relay's lapse, or have one counted twice. Only a disk
    /// that fails now and then can cause several, and only while it does.
    fn overcharged(&self) -> Vec<String> {
        let charge = |(epoch, id): (Epoch, NodeId)| {
            let node = self.cast.node(id).filter(|node| self.cast.plan.is_honest(*node))?;
            let by_ms = self.cast.start_of(self.epochs[&epoch].certified.directory.starts);
            let begun = |one: &&Fault| self.zero_ms + (one.start.as_millis() as u64) < by_ms;
            let planned = self.cast.plan.faults_of(node).filter(begun).count();
            let real = self.record.outages.keys().filter(|one| one.0 == node && one.2 < by_ms);
            let was_flaky = |epoch: Epoch| {
                self.faults().any(|(of, kind, span)| {
                    let is_flaky = matches!(kind, FaultKind::FlakyDisk | FaultKind::SyncFails);
                    of == node && is_flaky && overlap(&span, &self.news_of(epoch))
                })
            };
            let lapsed = self.epochs.range(..=epoch).filter(|(_, one)| one.lapsed.contains(&id));
            let others = lapsed.filter(|(epoch, _)| !was_flaky(**epoch)).count();
            (others > planned.max(real.count())).then(|| format!("{node} in epoch {epoch}"))
        };
        let all =
            self.epochs.iter().flat_map(|(epoch, one)| one.lapsed.iter().map(|id| (*epoch, *id)));
        all.filter_map(charge).collect()
    }

    /// The charges that a sanction's document holds against its relay, or its link.
    fn charges(&self, one: &Sanction) -> impl Iterator<Item = &Charge> {
        let nodes = BTreeSet::from_iter(one.nodes.iter().copied());
        self.epochs[&one.epoch].charges.iter().filter(move |charge| self.charged(charge) == nodes)
    }

    pub(super) fn charged(&self, charge: &Charge) -> BTreeSet<Node> {
        let is_link = charge.kind == ChargeKind::Link;
        let hops = charge.hop.previous().filter(|_| is_link).into_iter().chain([charge.hop]);
        hops.filter_map(|hop| self.relays_of(&charge.batch).nth(hop.index())).collect()
    }

    /// The time in which a relay's trouble can have happened, for this document to be the first to
    /// hold it.
    fn news_of(&self, epoch: Epoch) -> Range<u64> {
        let since = self.epochs.get(&(epoch - 1)).map_or(Round(0), |last| last.reported);
        self.span(since - Schedule::RECENT_ROUNDS..self.epochs[&epoch].certified.directory.starts)
    }

    /// The time in which a relay's trouble can account for its lone rest. A plea answers a dispute
    /// of a round soon after it, however late that dispute is signed, but only once.
    fn grounds_for(&self, one: &Sanction) -> Range<u64> {
        let (document, news) = (self.epochs[&one.epoch], self.news_of(one.epoch));
        let Some(id) = one.nodes.first().and_then(|node| self.cast.id(*node)) else { return news };
        let is_charged = document.lapsed.contains(&id) || document.suspended.contains(&id);
        let Some(disputed) = document.disputed.get(&id).filter(|_| !is_charged) else {
            return news;
        };
        let earlier = self.epochs.range(..one.epoch).map(|(_, earlier)| earlier);
        let answered = earlier.clone().zip(earlier.skip(1)).filter(|(last, next)| {
            next.lapsed.contains(&id)
                || next.resting_alone.contains(&id) && !last.resting_alone.contains(&id)
        });
        let since = answered.map(|(_, next)| next.reported);
        let since = since.fold(*disputed - Schedule::RECENT_ROUNDS, Ord::max);
        let earliest = news.start.min(self.cast.start_of(*disputed - Schedule::RECENT_ROUNDS));
        self.cast.start_of(since - PLEADING_ROUNDS).max(earliest)..news.end
    }

    /// Whether a relay that rests alone had just had a fault of its own, waited for a core, or stood still.
    fn is_rest_excused(&self, one: &Sanction) -> bool {
        let lately = self.grounds_for(one);
        let had_fault = self.faults().any(|(node, kind, span)| {
            one.nodes == [node] && !kind.is_of_clock() && overlap(&span, &lately)
        });
        had_fault && !self.had_only_a_free_fault(one)
            || self.record.usage.iter().any(|((node, second), used)| {
                one.nodes == [*node]
                    && lately.contains(&(second * 1000))
                    && *second >= self.zero_ms / 1000
                    && used.starved_us.max(used.stalled_us) > self.starved_us()
            })
    }

    /// One stop, or one short pause, brings no rest, unless a hostile relay disputes it.
    fn had_only_a_free_fault(&self, one: &Sanction) -> bool {
        let (plan, by_ms) = (&self.cast.plan, self.cast.start_of(one.starts));
        let faults = one.nodes.iter().flat_map(|node| plan.faults_of(*node)).filter(|fault| {
            !fault.kind.is_of_clock() && self.zero_ms + (fault.start.as_millis() as u64) < by_ms
        });
        let is_short =
            |fault: &Fault| fault.end.is_some_and(|end| end - fault.start <= plan.params.rounds(3));
        plan.hostile.keys().all(|node| node.role != Role::Relay)
            && matches!(Vec::from_iter(faults)[..], [only] if only.kind.stops() || only.kind.pauses() && is_short(only))
    }

    /// Whether an outage of one end could have stopped a batch that the cut is for.
    fn is_cut_excused(&self, one: &Sanction) -> bool {
        self.charges(one).filter(|charge| charge.kind == ChargeKind::Link).any(|charge| {
            let life = self.life_until(&charge.batch, one.starts);
            one.nodes.iter().any(|node| {
                self.is_fair_game(*node, &life)
                    || self.forgot(*node, &charge.batch, one.starts)
                    || self.was_sent_without_a_key(*node, charge)
            })
        })
    }

    /// A link's worst pace with a batch that it is cut for.
    fn pace_when_cut(&self, one: &Sanction) -> Pace {
        let batches = self.charges(one).filter(|it| it.kind == ChargeKind::Link).map(|it| it.batch);
        let pace = |batch| self.pace(&one.nodes, &batch, &self.life_until(&batch, one.starts));
        batches.map(pace).max().unwrap_or(Pace::Timely)
    }

    /// Whether the relay could not have answered for a batch that it is suspended for, for as long
    /// as witnesses ask. For a second receipt, it must have lost its disk, and for a lapse it
    /// must have used up its allowance.
    fn is_suspension_excused(&self, one: &Sanction) -> bool {
        if let Some(id) = one.nodes.first().and_then(|node| self.cast.id(*node))
            && self.epochs[&one.epoch].lapsed.contains(&id)
        {
            return self.lapses(id, one.epoch) as u64 > Conduct::ALLOWANCE;
        }
        let asking_ms = (Schedule::ASKING_ROUNDS - 1) * self.cast.plan.params.round_ms;
        let excuses = |node: Node, charge: &Charge| {
            let life = self.life_until(&charge.batch, one.starts);
            let is_long = |out: &Range<u64>| {
                let until = out.end.min(self.cast.start_of(one.starts));
                out.start < life.end && out.start.max(life.start) + asking_ms <= until
            };
            let mut faults = self.cast.plan.faults_of(node);
            match charge.kind {
                ChargeKind::Link => false,
                ChargeKind::Silence => self.absences(node).iter().any(is_long),
                ChargeKind::Doubled => {
                    faults.any(|fault| fault.kind.loses_disk()) && self.is_fair_game(node, &life)
                }
            }
        };
        one.nodes.iter().any(|node| self.charges(one).any(|charge| excuses(*node, charge)))
    }
}

impl Document {
    fn rests(&self) -> Vec<Vec<NodeId>> {
        let alone = self.resting_alone.iter().map(|relay| vec![*relay]);
        self.resting.iter().map(|pair| pair.to_vec()).chain(alone).collect()
    }
}

fn places_resting(document: &Document) -> bool {
    let directory = &document.certified.directory;
    document.rests().iter().flatten().any(|relay| directory.place_of(*relay).is_some())
}

/// Five relays with under four cuts among them can always be ordered so as to part them. Only a
/// network of under three cascades may be too small to part more.
fn keeps_a_cut(document: &Document) -> bool {
    let cascades = &document.certified.directory.cascades;
    cascades.iter().any(|cascade| {
        let is_within = |ends: &&[NodeId; 2]| {
            ends.iter().all(|end| cascade.iter().any(|relay| relay.id == *end))
        };
        cascade.windows(2).any(|two| document.cuts.contains(&Cut::ends(two[0].id, two[1].id)))
            && (cascades.len() >= 3 || document.cuts.iter().filter(is_within).count() < 4)
    })
}
