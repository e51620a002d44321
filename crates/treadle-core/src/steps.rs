//! The macro with which both machines declare their deferred and periodic work.

/// Declares an enum, and the list `ALL` of its variants in order, so that no variant can be missing from the list.
macro_rules! steps {
    ($(#[$doc:meta])* enum $name:ident { $($(#[$step_doc:meta])* $step:ident,)* }) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug)]
        enum $name { $($(#[$step_doc])* $step,)* }

        impl $name {
            const ALL: &[Self] = &[$(Self::$step,)*];
        }
    };
}

pub(crate) use steps;
