//! Carries out a script's events at their times.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::process::Command;

use anyhow::{Context as _, Result, ensure};
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use tenure_fleet::{Fleet, NodeId};

use super::Cluster;
use super::script::{Action, Event, Victim};
use crate::client::{Context, NodeIndex};
use crate::history::{MILLISECOND, Micros, SECOND, seconds};
use crate::plan::Plan;
use crate::progress;

/// An event at the time it really happened.
pub struct Occurrence {
    pub event: Event,
    /// The compute nodes that were struck, unless somebody else chose them.
    pub victims: Option<Vec<NodeIndex>>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Step {
    /// Notes every node's replies, so that the next event can tell which is busiest.
    Watch,
    Thaw(NodeId),
    Heal(NodeId),
    Start(NodeId),
    Event(usize),
}

struct Director<'a> {
    plan: &'a Plan,
    context: Context<'a>,
    steps: BTreeSet<(Micros, Step)>,
    random: SmallRng,
    watched_replies: Vec<u64>,
}

/// Returns once every event has happened and been undone.
pub fn direct(plan: &Plan, cluster: &Cluster, context: Context<'_>) -> Result<Vec<Occurrence>> {
    let events = plan.events.iter().enumerate();
    let steps = events.flat_map(|(index, event)| {
        [(event.at.saturating_sub(SECOND), Step::Watch), (event.at, Step::Event(index))]
    });
    let random = SmallRng::seed_from_u64(plan.seed);
    let mut director =
        Director { plan, context, steps: steps.collect(), random, watched_replies: Vec::new() };
    let (mut occurrences, mut commands) = (Vec::new(), Vec::new());
    while let Some((at, step)) = director.steps.pop_first() {
        while context.clock.now() < at && !context.topology.is_stopped() {
            context.clock.sleep_until(at.min(context.clock.now() + 100 * MILLISECOND));
        }
        if context.topology.is_stopped() {
            break;
        }
        let Step::Event(index) = step else {
            cluster.fleet().map_or(Ok(()), |mut fleet| director.follow_up(step, &mut fleet))?;
            continue;
        };
        let mut fleet = cluster.fleet();
        let event = Event { at: context.clock.now(), ..plan.events[index] };
        let (mut victims, mut names) = (None, String::new());
        if let Some(fleet) = &mut fleet {
            let struck = director.strike(&event, fleet)?;
            names = struck.iter().map(|id| format!(" {id}")).collect();
            let compute = struck.into_iter().filter(|id| id.is_compute());
            victims = Some(compute.map(|id| director.index_of(id, fleet)).collect());
        } else if let Cluster::Given { event_command: Some(program), .. } = cluster {
            let arguments = [event.action.name(), event.count.to_string(), seconds(event.lasts).to_string()];
            let command = Command::new(program).args(arguments).spawn();
            commands.push(command.with_context(|| format!("cannot run {}", program.display()))?);
        }
        progress::say(&format!("{:5.1} s  {event}  {names}", plan.measured_seconds(event.at)));
        occurrences.push(Occurrence { event, victims });
    }
    for mut command in commands {
        let status = command.wait()?;
        ensure!(status.success(), "the event command failed ({status})");
    }
    Ok(occurrences)
}

impl Director<'_> {
    fn follow_up(&mut self, step: Step, fleet: &mut Fleet) -> Result<()> {
        match step {
            Step::Watch => self.watched_replies = self.context.topology.replies(),
            // A node that has ended since is reported as a crash, if it was one.
            Step::Thaw(id) if fleet.state(id)?.exit_status().is_none() => fleet.thaw(id)?,
            Step::Heal(id) => fleet.heal(id)?,
            Step::Start(id) => fleet.restart(id)?,
            Step::Thaw(_) | Step::Event(_) => {}
        }
        Ok(())
    }

    fn strike(&mut self, event: &Event, fleet: &mut Fleet) -> Result<Vec<NodeId>> {
        let victims = match event.action {
            Action::Join => (0..event.count).map(|_| fleet.add_compute()).collect::<Result<_>>()?,
            _ => self.choose(event, fleet),
        };
        let until = event.at + event.lasts;
        for &id in &victims {
            match event.action {
                Action::Join => drop(self.index_of(id, fleet)),
                Action::Shift => {}
                Action::Leave => fleet.terminate(id)?,
                Action::Kill => fleet.kill(id)?,
                Action::Freeze => {
                    fleet.freeze(id)?;
                    self.steps.insert((until, Step::Thaw(id)));
                }
                Action::Cut => {
                    fleet.cut(id)?;
                    self.steps.insert((until, Step::Heal(id)));
                }
                Action::Restart | Action::RestartMemory | Action::KillAll => {
                    fleet.kill(id)?;
                    self.steps.insert((until, Step::Start(id)));
                }
                Action::RestartAll => {
                    fleet.kill(id)?;
                    self.steps.insert((until + self.random.random_range(0..SECOND / 2), Step::Start(id)));
                }
            }
        }
        Ok(victims)
    }

    fn choose(&mut self, event: &Event, fleet: &mut Fleet) -> Vec<NodeId> {
        let mut nodes = fleet.running();
        nodes.shuffle(&mut self.random);
        match event.action {
            Action::Shift => return Vec::new(),
            Action::RestartAll => return nodes,
            Action::KillAll => return nodes.into_iter().filter(|id| id.is_compute()).collect(),
            Action::RestartMemory => {
                return nodes.into_iter().filter(|id| !id.is_compute()).take(event.count).collect();
            }
            _ => nodes.retain(|id| id.is_compute()),
        }
        let topology = self.context.topology;
        let hot_slot = usize::from(self.plan.keys.hot_slot());
        let hot_owner = topology.map_at(self.context.clock, self.plan.mix.hot_period.start).owners[hot_slot];
        let serves_hot_slot =
            |node| (0..self.plan.threads).any(|thread| topology.map(thread).owners[hot_slot] == node);
        let replies = topology.replies();
        let recent = |node: NodeIndex| {
            let count = |replies: &[u64]| replies.get(usize::from(node)).copied().unwrap_or(0);
            count(&replies) - count(&self.watched_replies)
        };
        match event.victim {
            Victim::Random => {}
            Victim::Newest => nodes.sort_by_key(|&id| Reverse(id)),
            Victim::Busiest => nodes.sort_by_cached_key(|&id| Reverse(recent(self.index_of(id, fleet)))),
            Victim::HotOwner => nodes.retain(|&id| self.index_of(id, fleet) == hot_owner),
            Victim::HotRelay => nodes.retain(|&id| {
                let node = self.index_of(id, fleet);
                node != hot_owner && serves_hot_slot(node)
            }),
        }
        nodes.truncate(event.count);
        nodes
    }

    fn index_of(&self, id: NodeId, fleet: &Fleet) -> NodeIndex {
        self.context.topology.index_of(fleet.address(id).expect("the id came from this fleet"))
    }
}
