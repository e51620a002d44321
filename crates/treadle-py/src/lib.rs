//! The Python extension, which is the I/O shell around [`treadle_core::owner::Owner`] in every driver and worker.
//!
//! It holds the link to the node, blocks and wakes Python's threads, and encodes and decodes values. Every decision
//! about tasks and objects is left to the owner. `python/treadle/_native.pyi` documents what Python can call.
//!
//! One rule keeps the extension free of deadlock: no thread asks for the GIL, or runs any Python code, while it holds
//! one of this crate's locks or once-cells. So the owner is only ever given plain Rust data, and dropping a ref only queues its id.
//!
//! Each module uses only the modules in the rows below its own, as `layers.txt` declares.
//!
//! | Module | What it is for |
//! |---|---|
//! | `calls` | `get`, `put`, `wait`, submitting tasks, and the other calls that any process can make |
//! | `worker`, `partitions` | A worker's main loop, running a task, and relaying what it prints; sorting rows into partitions |
//! | `values` | Encoding Python values as pieces, and decoding them |
//! | `refs` | `ObjectRef` |
//! | `session` | The owner and its link to the node, shared by all of the process's threads |
//! | `cancellation`, `clock`, `hooks`, `own_code` | Interrupting a task; time and alarms; calling back into Python; noticing changed code |
//! | `convert`, `current_folder`, `interpreter`, `sync`, `threads`, `timing` | Small helpers with no state of the session |

mod calls;
mod cancellation;
mod clock;
mod convert;
mod current_folder;
mod descriptors;
mod halt;
mod heap;
mod hooks;
mod interpreter;
mod outputs;
mod own_code;
mod partitions;
mod refs;
mod session;
mod sync;
mod threads;
mod timing;
mod values;
mod worker;

use pyo3::prelude::*;

#[pymodule(gil_used = true)]
mod _native {
    #[pymodule_export]
    use crate::calls::{
        actors::{actor_names, await_endings, find_actor, kill_actor, mark_actor},
        cluster::{census, check_label, membership, reports},
        completion_queue::CompletionQueue,
        copies::{clear_copy, copy_within, discard_files_of, has_files_to_keep, seal_copy, unpacked_time},
        failure::Failure,
        get::get,
        groups::{create_group, describe_groups, find_group, id_of_current_group, remove_group, when_group_is_ready},
        input_stream::InputStream,
        installed_code::hash_installed_code,
        introspection::{FreedObjects, nodes_of_own_actors, phase_of, place_of},
        objects::{
            cancel, cancel_if_unstarted, failure_of, group_by_record, is_in_memory, is_ready, lineage_store_budget,
            put, put_in_memory, runs_on, size_with_contents,
        },
        observability::{history, listing, record_metric},
        printed_lines::PrintedLinesReceiver,
        resuming::{adoption_of, open_run},
        stream::Stream,
        table_batches::TableBatches,
        template::{Function, Template},
        trust::{path_identity, this_user, weak_spot},
        wait::wait,
        why::explain,
    };
    #[pymodule_export]
    use crate::descriptors::note_own_descriptor;
    #[pymodule_export]
    use crate::own_code::{note_code_change, prepare_each_task, take_changed_classes, unwatch_classes, watch_class};
    #[pymodule_export]
    use crate::partitions::{RowOrder, hash_partitions, hash_rows};
    #[pymodule_export]
    use crate::refs::pieces::Merged;
    #[pymodule_export]
    use crate::refs::{
        ObjectRef, lazy::LazyRefs, name_of_ref, own_ref_if_alive, ref_named, restore_items, restore_ref,
        streamed::Streamed,
    };
    #[pymodule_export]
    use crate::session::connect::{
        connect_driver, connect_worker, disconnect, flush, has_local_cluster, identity, is_connected, job_setup,
        report_exit_status, set_job_setup,
    };
    #[pymodule_export]
    use crate::values::{
        partitioned::Partitioned,
        table::{restore_table, table_buffers},
        view::writable_view,
    };
    #[pymodule_export]
    use crate::worker::{
        debts::declare_last_debts,
        debts::report_lost_output,
        debts::run_exit_handlers,
        kept_files::{library_that_frees, open_outputs, run_c_exit_handlers},
        mapped_files::watch_mapped_files,
        output::{drain_output, flush_c_streams, label_output, print_at_driver, relay_output},
        serve::{announce_hook, exit_actor, hand_over, keep_family, serve, set_concurrency},
        serve::{report_failed_ending, serves_last_call},
        task::ancestry::{ancestry, ask_about_attempts, bystanders, fail_call, this_process},
        task::{
            Task, running::Submitter, running::call_for_no_task, running::check_before_tasks, running::current_task,
            running::own_task,
        },
        zeroed_arrays::zero_new_arrays,
    };

    use pyo3::prelude::*;

    #[pymodule_export]
    const VERSION: &str = env!("CARGO_PKG_VERSION");

    #[pymodule_init]
    fn set_up(module: &Bound<'_, PyModule>) -> PyResult<()> {
        crate::values::arrivals::HANDLER.install();
        // PyO3 makes this. Nothing imports `*` from this module, and the stub would have to repeat it.
        module.delattr("__all__")
    }
}
