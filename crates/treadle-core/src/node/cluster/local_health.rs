//! The one answer to "is the trouble this node's own?", as in Lifeguard's local health.

/// How many nodes on other machines must be silent, with none answering, before a node concludes that it is isolated.
pub(crate) const ISOLATION_SAMPLE: usize = 24;

/// How well a node seems to be connected, from best to worst.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum LocalHealth {
    #[default]
    Good,
    /// Many of the watched nodes are silent, so a node that is not watched cannot be assumed to be reachable.
    Degraded,
    /// No node of a large sample answers, so trying more nodes is futile.
    Isolated,
    /// Every node of that sample has been given up on.
    LongIsolated,
}
