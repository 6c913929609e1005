//! Starts memory-node processes, offers them a store's mix of verbs in an open loop, and reports latency and CPU.
//!
//! `cargo run --release -p tenure-memory --example load -- --help`

use std::cell::RefCell;
use std::collections::VecDeque;
use std::path::PathBuf;
use std::process::{Child, Command};
use std::rc::Rc;
use std::sync::{Arc, Barrier};
use std::time::{Duration, Instant};

use bytes::Bytes;
use clap::Parser;
use futures_util::future::join_all;
use rand::{RngExt, random_range};
use tenure_host::os::block_on;
use tenure_memory::Config;
use tenure_verbs::{Link, Secrets};

const SEGMENT_BYTES: u32 = 128 << 10;
const OPEN_SEGMENTS: usize = 16;

#[derive(Clone, Parser)]
struct Args {
    #[arg(long, default_value_t = 4)]
    nodes: u16,
    #[arg(long, default_value_t = 1024)]
    size_mib: u64,
    #[arg(long, default_value_t = 8)]
    threads: u64,
    /// Reads a second, in all.
    #[arg(long, default_value_t = 2_500_000)]
    reads: u64,
    #[arg(long, default_value_t = 1100)]
    read_bytes: u32,
    /// Appends a second, in all. Each segment is also zeroed before it is reused.
    #[arg(long, default_value_t = 250_000)]
    appends: u64,
    #[arg(long, default_value_t = 2000)]
    append_bytes: u32,
    /// How often each thread sends each node a frame.
    #[arg(long, default_value_t = 400)]
    frame_micros: u64,
    #[arg(long, default_value_t = 5)]
    delay_micros: u64,
    #[arg(long, default_value_t = 5)]
    seconds: u64,
    #[arg(long, default_value_t = 11000)]
    port: u16,
    /// Be a node, in this directory.
    #[arg(long, hide = true)]
    node_dir: Option<PathBuf>,
}

struct NodeProcess(Child);

impl NodeProcess {
    fn start(args: &Args, index: u16, root: &std::path::Path) -> NodeProcess {
        let mut command = Command::new(std::env::current_exe().unwrap());
        command
            .arg("--node-dir")
            .arg(root.join(index.to_string()))
            .arg(format!("--port={}", args.port + index));
        command
            .args([format!("--size-mib={}", args.size_mib), format!("--delay-micros={}", args.delay_micros)]);
        NodeProcess(command.spawn().unwrap())
    }

    fn cpu_seconds(&self) -> f64 {
        let threads = std::fs::read_dir(format!("/proc/{}/task", self.0.id())).unwrap();
        let times =
            threads.filter_map(|thread| std::fs::read_to_string(thread.ok()?.path().join("schedstat")).ok());
        times.map(|line| line.split(' ').next().unwrap().parse::<f64>().unwrap() / 1e9).sum()
    }
}

impl Drop for NodeProcess {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).unwrap();
    }
}

fn main() {
    let args = Args::parse();
    if let Some(dir) = args.node_dir {
        let config = Config::new(format!("127.0.0.1:{}", args.port), dir, args.size_mib << 20);
        return tenure_memory::run(Config { delay: Duration::from_micros(args.delay_micros), ..config })
            .unwrap();
    }
    let (began, root) = (Instant::now(), tempfile::tempdir().unwrap());
    let mut nodes: Vec<_> =
        (0..args.nodes).map(|index| NodeProcess::start(&args, index, root.path())).collect();
    let filled = Arc::new(Barrier::new(args.threads as usize + 1));
    let start_client = |index| {
        let (args, filled) = (args.clone(), filled.clone());
        std::thread::spawn(move || block_on(client(args, index, filled)).unwrap())
    };
    let clients: Vec<_> = (0..args.threads).map(start_client).collect();
    filled.wait();
    println!("filled in {:.1?}", began.elapsed());
    let cpu_seconds = |nodes: &[NodeProcess]| nodes.iter().map(NodeProcess::cpu_seconds).sum::<f64>();
    let (began, cpu_before) = (Instant::now(), cpu_seconds(&nodes));
    let samples: Vec<_> = clients.into_iter().map(|client| client.join().unwrap()).collect();
    let seconds = began.elapsed().as_secs_f64();
    println!("nodes used {:.2} cores over {seconds:.2} s", (cpu_seconds(&nodes) - cpu_before) / seconds);
    for (kind, name) in ["reads", "appends"].into_iter().enumerate() {
        let mut micros: Vec<u32> = samples.iter().flat_map(|samples| &samples[kind]).copied().collect();
        micros.sort_unstable();
        let [p50, p99, p999] =
            [0.5, 0.99, 0.999].map(|share| *micros.get((micros.len() as f64 * share) as usize).unwrap_or(&0));
        println!(
            "{name}: {:.0}/s, p50 {p50} us, p99 {p99} us, p99.9 {p999} us",
            micros.len() as f64 / seconds
        );
    }

    nodes.clear();
    let (began, _restarted) = (Instant::now(), NodeProcess::start(&args, 0, root.path()));
    block_on(async move {
        let (link, size) = (connect(args.port).await, args.size_mib << 20);
        link.read(size - 1, 1).await.unwrap();
        println!("after a kill: first read answered in {:.0?}", began.elapsed());
        let scattered = (0..size / 4096).map(|page| page * 1_000_003 * 4096 % size);
        join_all(scattered.map(|address| link.read(address, 1))).await;
        println!("after a kill: every page read in {:.0?}", began.elapsed());
    })
    .unwrap();
}

async fn connect(port: u16) -> Link {
    loop {
        match Link::connect(&format!("127.0.0.1:{port}"), &Secrets::none(), Rc::default()).await {
            Ok(link) => return link,
            Err(_) => tenure_host::sleep(Duration::from_millis(1)).await,
        }
    }
}

/// Returns the latencies of reads and of appends, in microseconds.
async fn client(args: Args, index: u64, filled: Arc<Barrier>) -> [Vec<u32>; 2] {
    let share = (args.size_mib << 20) / u64::from(SEGMENT_BYTES) / args.threads;
    let segments: Vec<u64> =
        (index * share..(index + 1) * share).map(|segment| segment * u64::from(SEGMENT_BYTES)).collect();
    let noise: Bytes = (0..SEGMENT_BYTES).map(|_| rand::random::<u8>()).collect();
    let links = join_all((0..args.nodes).map(|node| connect(args.port + node))).await;
    for &segment in &segments {
        join_all(links.iter().map(|link| link.write(segment, SEGMENT_BYTES, noise.clone()))).await;
    }
    filled.wait();

    let (reads, appends) = (Timer::start(), Timer::start());
    let mut logs: Vec<_> = links.iter().map(|link| Logs::new(link.clone(), segments.clone())).collect();
    let (began, mut sent, mut random) = (tenure_host::now(), [0, 0], rand::rng());
    for frame in 1..=args.seconds * 1_000_000 / args.frame_micros {
        let elapsed_micros = frame * args.frame_micros;
        tenure_host::sleep_until(began + Duration::from_micros(elapsed_micros)).await;
        let due = [args.reads, args.appends].map(|rate| rate * elapsed_micros / 1_000_000 / args.threads);
        let now = tenure_host::now();
        for serial in sent[0]..due[0] {
            let address = random.random_range(0..(args.size_mib << 20) - u64::from(args.read_bytes));
            reads.time(now, links[serial as usize % links.len()].read(address, args.read_bytes));
        }
        for serial in sent[1]..due[1] {
            let (link, address) = logs[serial as usize % links.len()].place(args.append_bytes);
            appends.time(
                now,
                link.cas(address, args.append_bytes, &[], noise.slice(..args.append_bytes as usize)),
            );
        }
        sent = due;
    }
    [reads.finish().await, appends.finish().await]
}

/// One thread's segments on one node.
struct Logs {
    link: Link,
    full: Vec<u64>,
    zeroed: VecDeque<u64>,
    /// Start and filled length.
    open: Vec<(u64, u32)>,
}

impl Logs {
    fn new(link: Link, mut full: Vec<u64>) -> Logs {
        let open = full.drain(..OPEN_SEGMENTS).map(|segment| (segment, SEGMENT_BYTES)).collect();
        Logs { link, full, zeroed: VecDeque::new(), open }
    }

    fn place(&mut self, length: u32) -> (&Link, u64) {
        let (segment, filled) = &mut self.open[random_range(..OPEN_SEGMENTS)];
        if *filled + length > SEGMENT_BYTES {
            while self.zeroed.len() < OPEN_SEGMENTS {
                let victim = self.full.swap_remove(random_range(..self.full.len()));
                drop(self.link.write(victim, SEGMENT_BYTES, Bytes::new()));
                self.zeroed.push_back(victim);
            }
            self.full.push(std::mem::replace(segment, self.zeroed.pop_front().unwrap()));
            *filled = 0;
        }
        *filled += length;
        (&self.link, *segment + u64::from(*filled - length))
    }
}

/// Awaits verbs in the order of sending, so a late reply also counts against those behind it.
struct Timer<Verb> {
    waiting: RefCell<VecDeque<(tenure_host::Instant, Verb)>>,
    micros: RefCell<Vec<u32>>,
    changed: tenure_host::Signal,
}

impl<T, Verb: Future<Output = Result<T, tenure_verbs::LinkLost>> + 'static> Timer<Verb> {
    fn start() -> Rc<Self> {
        let timer = Rc::new(Timer::<Verb> {
            waiting: RefCell::default(),
            micros: RefCell::default(),
            changed: Default::default(),
        });
        let this = timer.clone();
        tenure_host::spawn(async move {
            loop {
                this.changed.until(|| !this.waiting.borrow().is_empty()).await;
                let (sent, verb) = this.waiting.borrow_mut().pop_front().unwrap();
                verb.await.unwrap();
                this.micros.borrow_mut().push(sent.elapsed().as_micros() as u32);
                this.changed.notify();
            }
        });
        timer
    }

    fn time(&self, sent: tenure_host::Instant, verb: Verb) {
        self.waiting.borrow_mut().push_back((sent, verb));
        self.changed.notify();
    }

    async fn finish(&self) -> Vec<u32> {
        self.changed.until(|| self.waiting.borrow().is_empty()).await;
        self.micros.take()
    }
}
