//! Chooses the nodes that should vote.

use crate::Set;
use crate::protocol::ids::NodeId;

/// In order of preference. Four voters survive no more failures than three, but can be shared out between two zones. Two
/// survive none by Raft's rules, but each has every write, and so can carry on by itself.
const SIZES: [usize; 5] = [5, 3, 4, 2, 1];

/// How many of the nodes are in this one's zone, and how many are on its machine.
fn crowding(node: NodeId, among: &[NodeId]) -> [usize; 2] {
    [
        among.iter().filter(|it| it.shares_zone_with(node)).count(),
        among.iter().filter(|it| it.machine() == node.machine()).count(),
    ]
}

/// Spreads the voters over zones, and then over machines. Neither gets a majority if there is another, so a confirmed write is
/// always on two. Among equally good candidates the earlier is taken.
pub(super) fn choose(candidates: &[NodeId]) -> Vec<NodeId> {
    let mut best: Vec<NodeId> = Vec::new();
    for _ in 0..SIZES[0] {
        best.extend(candidates.iter().copied().filter(|it| !best.contains(it)).min_by_key(|&it| crowding(it, &best)));
    }
    let has_no_majority = |node: NodeId, voters: &[NodeId]| {
        let mut counts = crowding(node, voters).into_iter().zip(crowding(node, &best));
        counts.all(|(of_voters, of_best)| 2 * of_voters <= voters.len() || of_best == best.len())
    };
    let machines = Set::from_iter(best.iter().map(|it| it.machine())).len();
    let mut choices = SIZES.into_iter().filter(|&size| size != 4 || machines != 2).filter_map(|size| best.get(..size));
    choices.find(|voters| voters.iter().all(|&it| has_no_majority(it, voters))).unwrap_or(&best).to_vec()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::protocol::ids::Zone;

    fn machines_chosen(nodes_of_each: &[u64]) -> Vec<u32> {
        let nodes =
            (0..).zip(nodes_of_each).flat_map(|(machine, &count)| (0..count).map(move |it| NodeId::new(machine, it)));
        choose(&Vec::from_iter(nodes)).into_iter().map(NodeId::machine).collect()
    }

    #[test]
    fn no_machine_has_a_majority_unless_it_is_the_only_one() {
        assert_eq!([0, 1, 2, 4, 9].map(|nodes| machines_chosen(&[nodes]).len()), [0, 1, 2, 3, 5]);
        assert_eq!(machines_chosen(&[8, 8]), [0, 1]);
        assert_eq!(machines_chosen(&[8, 1, 1]), [0, 1, 2]);
        assert_eq!(machines_chosen(&[8, 8, 8]), [0, 1, 2, 0, 1]);
        assert_eq!(machines_chosen(&[2; 1000]), [0, 1, 2, 3, 4]);
    }

    #[test]
    fn no_zone_has_a_majority() {
        let zone = |machine: u32| Some(Zone::named(["a", "b", "c"][machine as usize / 10]));
        let nodes = Vec::from_iter((0..30).map(|machine| NodeId::new(machine, 1).in_zone(zone(machine))));
        assert_eq!(Vec::from_iter(choose(&nodes).into_iter().map(NodeId::machine)), [0, 10, 20, 1, 11]);
        assert_eq!(Vec::from_iter(choose(&nodes[..20]).into_iter().map(NodeId::machine)), [0, 10, 1, 11]);
    }
}
