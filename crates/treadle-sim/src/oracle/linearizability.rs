//! Decides whether the history of one register is linearizable, by Wing and Gong's search. Every written value is unique.

use treadle_core::Set;
use treadle_core::protocol::time::Time;

/// A call that found the register with the value `before`, and left it with `after`.
#[derive(Clone, Copy, Debug)]
pub struct Transition {
    pub began: Time,
    /// A write whose outcome is unknown has no end, and need not have happened.
    pub ended: Option<Time>,
    pub before: Option<u64>,
    pub after: Option<u64>,
}

/// The calls must be in the order in which they began.
pub fn is_linearizable(calls: &[Transition]) -> bool {
    let (mut to_try, mut tried) = (vec![(None, 0, Vec::<usize>::new())], Set::default());
    while let Some((value, mut next, mut open)) = to_try.pop() {
        // A call may be placed once every call that ended before it began has been. It is never wrong to place a read early.
        loop {
            open.retain(|&it| (calls[it].before, calls[it].after) != (value, value));
            let first_end = open.iter().filter_map(|&it| calls[it].ended).min();
            if calls.get(next).is_none_or(|call| first_end.is_some_and(|end| end < call.began)) {
                break;
            }
            open.push(next);
            next += 1;
        }
        if open.iter().all(|&it| calls[it].ended.is_none()) {
            return true;
        }
        let placed =
            |&write: &usize| (calls[write].after, next, Vec::from_iter(open.iter().copied().filter(|&it| it != write)));
        to_try.extend(
            open.iter().filter(|&&it| calls[it].before == value).map(placed).filter(|it| tried.insert(it.clone())),
        );
    }
    false
}

#[cfg(test)]
mod tests {
    use super::*;

    fn call(began: u64, ended: u64, before: u64, after: u64) -> Transition {
        let some = |it: u64| (it > 0).then_some(it);
        Transition { began: Time(began), ended: some(ended).map(Time), before: some(before), after: some(after) }
    }

    #[test]
    fn a_stale_read_and_a_second_winner_are_found() {
        assert!(is_linearizable(&[call(1, 4, 0, 7), call(2, 3, 0, 0), call(5, 6, 7, 7)]));
        assert!(is_linearizable(&[call(1, 0, 0, 7), call(2, 3, 0, 0), call(5, 6, 7, 7)]));
        assert!(!is_linearizable(&[call(1, 2, 0, 7), call(3, 4, 0, 0)]));
        assert!(!is_linearizable(&[call(1, 0, 0, 7), call(2, 3, 7, 7), call(5, 6, 0, 0)]));
        assert!(!is_linearizable(&[call(1, 4, 0, 7), call(2, 3, 0, 8)]));
    }
}
