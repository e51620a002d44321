//! What a seed decides before anything runs. Each seed leaves out about half of all features and kinds of fault,
//! so that those which remain meet each other often.

use treadle_core::protocol::replica_locations::ONE_ROW_UP_TO;

use crate::chance::Chance;

/// From here on, every seed passes refs from hand to hand, and kills their holders while others are out of touch.
/// Ordinary seeds meet that too seldom.
const DYING_LENDERS_FROM: u64 = 1_000_000_000;
/// From here on, every seed has enough nodes for a small grid, and sends through its crossings as a large cluster does.
const CROSSINGS_FROM: u64 = 2_000_000_000;
/// From here on, every seed has the faults of real networks and operations: packet loss, partial partitions, remote
/// drivers whose links drop, machines of several nodes, frozen workers, I/O errors and rolling restarts.
const FIELD_FAULTS_FROM: u64 = 3_000_000_000;
/// From here on, every seed has one silence of over an hour, in a small cluster so that it is cheap to run.
const LONG_SILENCES_FROM: u64 = 4_000_000_000;
/// From here on, every seed has slow machines or slow links, alone or among other faults.
const SLOW_MACHINES_FROM: u64 = 7_000_000_000;

/// How much goes wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Weather {
    /// Nothing.
    Calm,
    /// Only what must cause no error: short pauses, broken links, joins and drains.
    Gentle,
    /// One failure.
    Single,
    /// Failures far enough apart for copies to be repaired in between.
    Spaced,
    /// Anything, at any time.
    Storm,
}

impl Weather {
    pub fn of(seed: u64) -> Self {
        use Weather::*;
        if (DYING_LENDERS_FROM..CROSSINGS_FROM).contains(&seed) {
            return Storm;
        } else if seed >= SLOW_MACHINES_FROM {
            return [Gentle, Gentle, Single, Spaced][(seed % 4) as usize];
        } else if seed >= LONG_SILENCES_FROM {
            return Single;
        } else if seed >= FIELD_FAULTS_FROM {
            return [Single, Single, Single, Spaced, Storm][(seed % 5) as usize];
        }
        [Calm, Gentle, Single, Single, Spaced, Storm, Storm][(seed % 7) as usize]
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fault {
    ResetLinks,
    ShortPause,
    PauseEveryone,
    MemoryPressure,
    Join,
    Drain,
    KillWorker,
    KillDriver,
    KillNode,
    PowerOff,
    LongPause,
    CutOff,
    Partition,
    FlipByte,
    FillDisk,
    StallDisk,
    /// One site from one other, so that the rest still reach both.
    CutPair,
    /// Every worker that is keeping a borrowed ref alive for somebody else.
    KillLenders,
    /// One site drops every packet over 1,500 bytes, so heartbeats pass and a link stalls at its first large frame.
    DropLargePackets,
    /// One site drops 30% of its packets, so its links crawl and some heartbeats are lost.
    DropRandomPackets,
    /// One site drops TCP and passes UDP.
    DropTcp,
    /// A remote driver's link is closed although the driver lives, and it may be unable to call for a while.
    DropDriverLink,
    /// Every node of one machine is cut off from the other machines.
    CutOffMachine,
    /// One worker is stopped, while its node runs on.
    FreezeWorker,
    /// One disk gives errors for a while, and then has all its files as before.
    IoErrors,
    PauseDriver,
    /// A driver is paused, and two nodes die meanwhile, far enough apart for a repair.
    KillTwoWhileDriverIsPaused,
    /// Each node in turn is killed and started again, soon after the one before has said that it is ready.
    RollingRestart,
    /// Several nodes are drained one after another, and others join in their place.
    RollingDrain,
    CutOffNodeForAnHour,
    CutOffMinorityForAnHour,
    PauseDriverForAnHour,
    /// A machine is powered off and never comes back.
    PowerOffForGood,
    /// One node runs for only 10 ms in every 100. The next fault may strike meanwhile, since this one must cause no error.
    SlowNode,
    /// The same for every node at once.
    SlowEveryNode,
    /// What one node sends to other nodes, and they to it, takes most of a second longer. Nothing is lost.
    SlowLink,
}

impl Fault {
    const HARMLESS: [Fault; 6] =
        [Self::ResetLinks, Self::ShortPause, Self::PauseEveryone, Self::MemoryPressure, Self::Join, Self::Drain];
    const FAILURES: [Fault; 11] = [
        Self::KillWorker,
        Self::KillDriver,
        Self::KillNode,
        Self::KillNode,
        Self::PowerOff,
        Self::LongPause,
        Self::CutOff,
        Self::CutOff,
        Self::FlipByte,
        Self::FillDisk,
        Self::StallDisk,
    ];
    const FIELD: [Fault; 15] = [
        Self::DropLargePackets,
        Self::DropRandomPackets,
        Self::DropTcp,
        Self::DropDriverLink,
        Self::CutOffMachine,
        Self::FreezeWorker,
        Self::IoErrors,
        Self::PauseDriver,
        Self::KillTwoWhileDriverIsPaused,
        Self::RollingRestart,
        Self::RollingDrain,
        Self::PowerOff,
        Self::CutOff,
        Self::CutPair,
        Self::Partition,
    ];
    const LONG_SILENCES: [Fault; 4] =
        [Self::CutOffNodeForAnHour, Self::CutOffMinorityForAnHour, Self::PauseDriverForAnHour, Self::PowerOffForGood];
}

/// Which parts of the programming model the programs use.
#[derive(Clone, Copy, Debug)]
pub struct Features {
    pub stored_values: bool,
    pub nested_tasks: bool,
    pub nested_refs: bool,
    /// Tasks do little but pass refs to another task, and return refs that are still pending.
    pub relays: bool,
    pub actors: bool,
    pub fan_outs: bool,
    /// Many values are large enough to be shared, and passed from reader to reader.
    pub huge_values: bool,
    pub streams: bool,
    pub cancels: bool,
    pub exceptions: bool,
    pub long_tasks: bool,
    /// `max_retries=0`, `copies=1`, `max_calls`, timeouts and placement.
    pub options: bool,
}

#[derive(Debug)]
pub struct Plan {
    pub weather: Weather,
    pub nodes: u32,
    pub machines: u32,
    /// A cluster of more nodes than this has several rows, and so crossings.
    pub one_row_up_to: usize,
    pub most_cpus: u32,
    pub store_bytes: u64,
    /// On loopback, a refused connection proves a death.
    pub loopback: bool,
    pub slowest_hop_micros: u64,
    /// Whether some wires are far slower than the rest throughout, so that others routinely overtake them.
    pub laggards: bool,
    pub drivers: u32,
    /// One driver in this many is on a site that has no node.
    pub remote_one_in: u32,
    /// Whether remote drivers can reach the cluster only through a TCP forwarder, which picks any node that answers.
    pub forwarded: bool,
    /// For each of a driver's threads.
    pub steps: u32,
    pub features: Features,
    /// The last strikes first.
    pub faults: Vec<Fault>,
}

impl Plan {
    pub fn draw(seed: u64, chance: &mut Chance) -> Self {
        let plan = Self::ordinary(Weather::of(seed), chance);
        match seed {
            ..DYING_LENDERS_FROM => plan,
            DYING_LENDERS_FROM..CROSSINGS_FROM => plan.with_dying_lenders(chance),
            CROSSINGS_FROM..FIELD_FAULTS_FROM => plan.with_crossings(chance),
            FIELD_FAULTS_FROM..LONG_SILENCES_FROM => plan.with_field_faults(chance),
            LONG_SILENCES_FROM..SLOW_MACHINES_FROM => plan.with_a_long_silence(chance),
            SLOW_MACHINES_FROM.. => plan.with_slow_nodes(chance),
        }
    }

    fn with_slow_nodes(mut self, chance: &mut Chance) -> Self {
        use Fault::*;
        if chance.one_in(3) {
            self.faults.clear();
        }
        self.faults.extend((0..chance.of([1, 1, 2])).map(|_| chance.of([SlowNode, SlowNode, SlowLink, SlowEveryNode])));
        let nodes = chance.of([2, 3, 4, 5, 9]);
        let features = Features { long_tasks: true, stored_values: true, ..self.features };
        Self { nodes, machines: chance.of([nodes.div_ceil(2), nodes]), loopback: false, steps: 32, features, ..self }
    }

    fn with_field_faults(mut self, chance: &mut Chance) -> Self {
        if self.weather == Weather::Single {
            self.faults = vec![chance.of(Fault::FIELD)];
        } else {
            // About half of the ordinary faults stay, so that the two kinds meet.
            let kinds = [chance.of(Fault::FIELD), chance.of(Fault::FIELD)];
            self.faults.iter_mut().step_by(2).for_each(|fault| *fault = chance.of(kinds));
        }
        let (nodes, machines) = chance.of([(2, 2), (3, 3), (3, 3), (4, 4), (5, 5), (5, 5), (4, 2), (6, 3), (15, 3)]);
        let remote_one_in = if self.faults.contains(&Fault::DropDriverLink) { 1 } else { 2 };
        // A disk matters only to a store that spills.
        let store_bytes = if self.faults.contains(&Fault::IoErrors) { 200 << 10 } else { self.store_bytes };
        Self { nodes, machines, loopback: false, remote_one_in, forwarded: chance.one_in(4), store_bytes, ..self }
    }

    fn with_a_long_silence(self, chance: &mut Chance) -> Self {
        let (nodes, faults) = (chance.of([3, 3, 5]), vec![chance.of(Fault::LONG_SILENCES)]);
        Self { nodes, machines: nodes, most_cpus: 1, loopback: false, remote_one_in: 2, steps: 8, faults, ..self }
    }

    fn with_crossings(mut self, chance: &mut Chance) -> Self {
        if self.weather == Weather::Storm {
            self.faults.extend(vec![Fault::CutPair; chance.of([0, 1, 2])]);
        }
        let nodes = chance.of([4, 5, 6, 9, 9, 11, 16]);
        Self { nodes, machines: chance.of([nodes.div_ceil(2), nodes]), loopback: false, one_row_up_to: 3, ..self }
    }

    fn with_dying_lenders(self, chance: &mut Chance) -> Self {
        use Fault::*;
        let mut faults = vec![KillLenders; chance.of([2, 4, 8])];
        faults.push(chance.of([CutPair, CutPair, CutPair, CutOff, LongPause]));
        let features = Features { relays: true, nested_tasks: true, nested_refs: true, ..self.features };
        let nodes = chance.within(3..6);
        Self { nodes, machines: nodes, loopback: false, steps: chance.of([16, 32]), features, faults, ..self }
    }

    fn ordinary(weather: Weather, chance: &mut Chance) -> Self {
        // A cluster of more than 64 nodes lays its stripes out in a grid.
        let nodes: u32 = if chance.one_in(300) { 70 } else { chance.of([1, 2, 2, 3, 3, 3, 4, 4, 5, 6, 9]) };
        let machines = chance.of([1, nodes.div_ceil(2), nodes, nodes]);
        Self {
            weather,
            nodes,
            machines,
            one_row_up_to: ONE_ROW_UP_TO,
            most_cpus: chance.within(1..4),
            store_bytes: chance.of([200 << 10, 1 << 20, 1 << 30]),
            loopback: machines == 1 && chance.one_in(2),
            slowest_hop_micros: chance.of([100, 2_000, 30_000]),
            laggards: chance.one_in(2),
            drivers: chance.of([1, 1, 2]),
            remote_one_in: 4,
            forwarded: false,
            steps: chance.of([4, 8, 16, 32]),
            features: Features::draw(chance),
            faults: draw_faults(weather, chance),
        }
    }
}

impl Features {
    fn draw(chance: &mut Chance) -> Self {
        let relays = chance.one_in(4);
        Self {
            relays,
            stored_values: !chance.one_in(4),
            nested_tasks: relays || chance.one_in(2),
            nested_refs: relays || chance.one_in(2),
            actors: chance.one_in(2),
            fan_outs: chance.one_in(3),
            huge_values: chance.one_in(20),
            streams: chance.one_in(3),
            cancels: chance.one_in(3),
            exceptions: chance.one_in(3),
            long_tasks: chance.one_in(2),
            options: chance.one_in(3),
        }
    }
}

fn draw_faults(weather: Weather, chance: &mut Chance) -> Vec<Fault> {
    let (kinds, count) = match weather {
        Weather::Calm => return Vec::new(),
        Weather::Gentle => (Fault::HARMLESS.to_vec(), 1..6),
        Weather::Single => (Fault::FAILURES.to_vec(), 1..2),
        Weather::Spaced => (Fault::FAILURES.to_vec(), 2..5),
        Weather::Storm => ([&Fault::HARMLESS[..], &Fault::FAILURES, &[Fault::Partition; 2]].concat(), 2..9),
    };
    let kinds: Vec<Fault> = (0..chance.within(1..7)).filter_map(|_| chance.pick(&kinds)).collect();
    (0..chance.within(count)).filter_map(|_| chance.pick(&kinds)).collect()
}
