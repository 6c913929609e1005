//! `tenure dev`: a whole cluster on this machine, one process a node.

mod console;

use std::io::{self, Write};
use std::path::PathBuf;
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::time::Duration;
use std::{env, thread};

use anyhow::Result;
use tenure_fleet::{Config, Fleet, Gateway, NodeId, Port};

use self::console::Console;
use crate::{flags, process, volatility};

const CRASH_CHECK_INTERVAL: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
pub struct Args {
    /// Compute nodes
    #[arg(long, value_name = "N", default_value_t = 4, value_parser = clap::value_parser!(u8).range(1..))]
    compute: u8,
    /// Memory nodes. A directory that has a pool keeps those it has
    #[arg(long, value_name = "N", default_value_t = 3, value_parser = clap::value_parser!(u8).range(1..))]
    memory: u8,
    /// The first compute node's port. The others follow it
    #[arg(long, default_value_t = 7000, value_parser = clap::value_parser!(u16).range(1..))]
    port: u16,
    /// The gateway's port, or 0 for any [default: the one before --port if that is free, or else any]
    #[arg(long, value_name = "PORT")]
    gateway_port: Option<u16>,
    /// Holds the data and the logs, from one run to the next
    #[arg(long, default_value = ".tenure")]
    dir: PathBuf,
    /// Of each memory node. Fixed at the first run
    #[arg(long, default_value = "512MiB", value_parser = flags::size)]
    size: u64,
    /// Of each compute node
    #[arg(long, value_name = "SIZE", default_value = "16MiB", value_parser = flags::size)]
    cache: u64,
    /// Of each compute process. Each is a node, with a port of its own
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u8).range(1..))]
    threads: u8,
}

enum Event {
    Line(String),
    Stop,
}

pub fn run(args: Args) -> Result<()> {
    let (sender, events) = mpsc::channel();
    let started = Arc::new(AtomicBool::new(false));
    process::on_stop_signal({
        let (sender, started) = (sender.clone(), started.clone());
        move || {
            // Starting cannot be interrupted, but the nodes die with this process.
            if !started.load(Ordering::SeqCst) || sender.send(Event::Stop).is_err() {
                std::process::exit(0);
            }
        }
    })?;

    let kept = (0..).take_while(|&number| args.dir.join(NodeId::Memory(number).to_string()).exists()).count();
    let config = Config {
        memory_nodes: if kept > 0 { kept } else { args.memory.into() },
        compute_nodes: 0,
        memory_bytes: args.size,
        cache_bytes: args.cache,
        threads: args.threads.into(),
        first_compute_port: Some(args.port),
        ..Config::new(env::current_exe()?, &args.dir)
    };
    say(&format!("Starting {} memory and {} compute nodes...", config.memory_nodes, args.compute));
    let mut fleet = Fleet::start(config)?;
    if kept > 0 {
        // An earlier release may have made the pool. If it fails where that matters, the compute nodes say why.
        Command::new(env::current_exe()?)
            .args(["migrate", "--wait", "0s", "--pool", &fleet.pool()])
            .output()?;
    }
    (0..args.compute).try_for_each(|_| fleet.add_compute().map(drop))?;
    fleet.wait_until_ready()?;
    let port = args
        .gateway_port
        .map_or_else(|| Port::reserve(args.port - 1).or_else(|_| Port::reserve(0)), Port::reserve)?;
    let gateway = Gateway::start(&mut fleet, port, &[], &Default::default())?;
    if let Err(risk) = volatility::require_durable(&args.dir) {
        say(&format!("The data may be lost: {risk:#}."));
    }
    let mut console = Console::new(fleet, args.dir)?;
    started.store(true, Ordering::SeqCst);
    say(&console.welcome(args.port, gateway.address().port()));

    thread::spawn(move || forward_lines(&sender));
    loop {
        match events.recv_timeout(CRASH_CHECK_INTERVAL) {
            Ok(Event::Line(line)) => match console.obey(&line) {
                Ok(Some(answer)) => say(&answer),
                Ok(None) => break,
                Err(error) => say(&format!("error: {error:#}")),
            },
            Ok(Event::Stop) | Err(RecvTimeoutError::Disconnected) => break,
            Err(RecvTimeoutError::Timeout) => console.new_crashes().iter().for_each(|crash| say(crash)),
        }
    }
    drop((gateway, console));
    say("Stopped. The data is kept for the next run.");
    Ok(())
}

/// The end of the input ends only this thread, so that the cluster also runs without a terminal.
fn forward_lines(sender: &Sender<Event>) {
    // A background job's read then fails, instead of stopping the process.
    process::ignore_signal(libc::SIGTTIN);
    let lines = io::stdin().lines().map_while(Result::ok).filter(|line| !line.trim().is_empty());
    lines.map(Event::Line).try_for_each(|line| sender.send(line)).ok();
}

/// A reader that has gone away is no reason to stop the cluster.
fn say(text: &str) {
    writeln!(io::stdout(), "{}", text.trim_end()).ok();
}
