//! The Python extension: a shell around [`treadle_core::owner::Owner`]. `python/treadle/_native.pyi` says what it
//! offers; this crate says how.
//!
//! One rule keeps it free of deadlock: no thread wants the GIL, or runs any Python, while it holds one of our locks.
//! So the lock around the owner is only ever given plain Rust data, and dropping a ref only queues its id.

mod calls;
mod clock;
mod convert;
mod hooks;
mod interpreter;
mod refs;
mod session;
mod values;
mod worker;

use std::sync::{Mutex, MutexGuard};

use pyo3::prelude::*;

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("an earlier panic left this state half changed")
}

#[pymodule(gil_used = true)]
mod _native {
    #[pymodule_export]
    use crate::calls::{
        actors::{find_actor, kill_actor},
        cluster::{census, membership, reports},
        failure::Failure,
        feed::Feed,
        get::get,
        insight::{explain, history},
        objects::{cancel, failure_of, group_by_record, is_ready, put},
        printed::Printout,
        stream::Stream,
        template::{Function, Template},
        wait::wait,
    };
    #[pymodule_export]
    use crate::refs::{ObjectRef, pickling::restore_ref};
    #[pymodule_export]
    use crate::session::connect::{
        connect_driver, connect_worker, disconnect, flush, identity, is_connected, job_setup, set_job_setup,
    };
    #[pymodule_export]
    use crate::values::table::{restore_table, table_buffers};
    #[pymodule_export]
    use crate::worker::{
        output::{drain_output, label_output, relay_output},
        running::current_task,
        serve::{exit_actor, serve, set_concurrency},
        task::Task,
    };

    use pyo3::prelude::*;

    /// Nothing imports `*` from here, and the list would be one more thing for the stub to repeat.
    #[pymodule_init]
    fn drop_export_list(module: &Bound<'_, PyModule>) -> PyResult<()> {
        module.delattr("__all__")
    }
}
