//! Measures the numbers in `journal/store-memory.md`. Run it with `cargo run --release -p treadle-net --example
//! measure`.

use std::future::poll_fn;
use std::hint::black_box;
use std::thread;
use std::time::{Duration, Instant};

use bytes::Bytes;
use treadle_core::protocol::ids::NodeId;
use treadle_core::protocol::member::Member;
use treadle_core::protocol::piece::{BLOCK_BYTES, block_sum};
use treadle_core::protocol::wire::Blob;
use treadle_net::memory::{Buffer, fill_blocks};
use treadle_net::{ClusterKey, Connector, Hello, Result, Welcome};

const GIB: usize = 1 << 30;
/// This pause lets the pool give everything back to the kernel, and lets a guest kernel give the pages back to its
/// host.
const COOL_DOWN: Duration = Duration::from_secs(10);

fn main() -> Result<()> {
    for (threads, len) in [(1, 125_000), (1, 4 << 20), (8, 125_000), (8, 4 << 20)] {
        println!("{threads} GiB in buffers of {len} bytes, on {threads} threads; GiB/s cold, then warm");
        land("malloc", threads, len, Bytes::copy_from_slice);
        land("pool", threads, len, |source| copy_into(Buffer::private(len), source));
        if len >= treadle_core::protocol::wire::SHARE_FROM_BYTES {
            land("shared", threads, len, |source| copy_into(Buffer::shared(len), source));
        }
    }
    put()?;
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(links())
}

fn copy_into(buffer: std::io::Result<Buffer>, source: &[u8]) -> Bytes {
    let mut buffer = buffer.expect("there is memory");
    buffer.prepare(0..source.len());
    buffer.copy_from_slice(source);
    buffer.freeze()
}

/// Fills, keeps and then frees a GiB on each thread.
fn land(name: &str, threads: usize, len: usize, copy: impl Fn(&[u8]) -> Bytes + Sync) {
    let source = vec![1; len];
    let fill = || drop(black_box((0..GIB / len).map(|_| copy(&source)).collect::<Vec<_>>()));
    let round = || {
        let start = Instant::now();
        thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(fill))));
        threads as f64 / start.elapsed().as_secs_f64()
    };
    thread::sleep(COOL_DOWN);
    println!("  {name:7} {:5.2} {:5.2}", round(), round());
}

fn put() -> Result<()> {
    let source = vec![1; GIB / 4];
    for _ in 0..5 {
        let start = Instant::now();
        let mut buffer = Buffer::shared(source.len())?;
        black_box(fill_blocks(&mut buffer, BLOCK_BYTES, |offset, block| {
            block.copy_from_slice(&source[offset..][..block.len()]);
            block_sum(block)
        }));
        drop(buffer.freeze());
        println!("256 MiB shared, with checksums: {:.1} GiB/s", 0.25 / start.elapsed().as_secs_f64());
    }
    Ok(())
}

/// Both ends are on one thread, so these are the costs of both together.
async fn links() -> Result<()> {
    let connector = Connector::new(ClusterKey::generate());
    let listener = treadle_net::listen(([127, 0, 0, 1], 0).into())?;
    let address = listener.local_addr()?.to_string();
    let (id, host, resources) = (NodeId::from_bits(1), String::new(), Default::default());
    let member = Member {
        id,
        host,
        port: 0,
        http_port: 0,
        pid: 0,
        resources,
        labels: [].into(),
        store_bytes: 0,
        python: None,
        hash_seed: 0,
        loopback: None,
    };
    let welcome = Welcome { member, owner: None };
    let answer = async || connector.answer_tcp(listener.accept().await?.0).await?.welcome(&welcome).await;
    let link = async || tokio::try_join!(connector.dial(&address, &Hello::Admin), answer());

    let start = Instant::now();
    let ((mut near, _), mut far) = link().await?;
    println!("first handshake: {:.1?}", start.elapsed());
    let start = Instant::now();
    for _ in 0..1000 {
        link().await?;
    }
    println!("later handshakes: {:.0?}", start.elapsed() / 1000);

    let (stripe, start) = (Blob::from(vec![1; 128 << 10]), Instant::now());
    let mut received = Vec::<Blob>::new();
    (0..GIB / stripe.len()).for_each(|_| near.queue(&stripe));
    while received.len() < GIB / stripe.len() {
        if !near.is_flushed() {
            poll_fn(|cx| near.poll_send(cx)).await?;
        }
        poll_fn(|cx| far.poll_receive(cx, &mut received)).await?;
    }
    println!("stripes over TLS into cold memory: {:.2} GiB/s", 1.0 / start.elapsed().as_secs_f64());
    Ok(())
}
