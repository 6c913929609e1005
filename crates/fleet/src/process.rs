//! One child process: its log, signals and resource use.

use std::fs::{self, File};
use std::io;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::{LazyLock, mpsc};
use std::thread;

use anyhow::{Context, Result, ensure};
use rustix::io::retry_on_intr;
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum State {
    Running,
    Frozen,
    /// Sent SIGTERM, and not yet gone.
    Leaving,
    /// Ended because the fleet asked it to.
    Stopped(ExitStatus),
    /// Ended by itself.
    Crashed(ExitStatus),
}

impl State {
    pub fn exit_status(self) -> Option<ExitStatus> {
        match self {
            Self::Stopped(status) | Self::Crashed(status) => Some(status),
            Self::Running | Self::Frozen | Self::Leaving => None,
        }
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    /// User and system time.
    pub cpu_seconds: f64,
    pub resident_bytes: u64,
}

pub(crate) struct Process {
    child: Child,
    state: State,
    usage: Usage,
}

impl Process {
    /// Starts `command` with its output appended to `log`, on `cpus` unless that is empty.
    ///
    /// The child is killed when this process ends. `setpriv` arranges that, because doing it in `pre_exec` would
    /// make the start a fork, which stalls every thread of a large parent, such as a load generator's.
    pub fn spawn(command: Command, log: &Path, cpus: &[usize]) -> Result<Self> {
        let log = File::options().create(true).append(true).open(log);
        let log = log.context("cannot open a node's log file")?;
        let mut guarded = Command::new("setpriv");
        guarded.args(["--pdeathsig", "KILL", "--"]).arg(command.get_program()).args(command.get_args());
        // Clearing the environment, or setting `PATH`, would make it a fork too.
        for (name, value) in command.get_envs() {
            match value {
                Some(value) => guarded.env(name, value),
                None => guarded.env_remove(name),
            };
        }
        // In a group of its own, the child misses a Ctrl-C, so the parent decides the order of stopping.
        guarded.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).process_group(0);
        ensure!(cpus.iter().all(|&cpu| cpu < CpuSet::MAX_CPU), "no such CPU in {cpus:?}");
        let mut affinity = if cpus.is_empty() { sched_getaffinity(None)? } else { CpuSet::new() };
        cpus.iter().for_each(|&cpu| affinity.set(cpu));
        let child =
            spawn_from_lasting_thread(guarded, affinity).context("cannot start util-linux's setpriv")?;
        Ok(Self { child, state: State::Running, usage: Usage::default() })
    }

    pub fn pid(&self) -> u32 {
        self.child.id()
    }

    pub fn state(&mut self) -> State {
        if self.state.exit_status().is_none() {
            // Reaping removes the process from /proc, so this is the last chance to read it.
            self.usage = read_usage(self.pid()).unwrap_or(self.usage);
            if let Ok(Some(status)) = self.child.try_wait() {
                let asked = self.state == State::Leaving;
                self.state = if asked { State::Stopped(status) } else { State::Crashed(status) };
                self.usage.resident_bytes = 0;
            }
        }
        self.state
    }

    pub fn usage(&mut self) -> Usage {
        self.state();
        self.usage
    }

    pub fn terminate(&mut self) -> Result<()> {
        self.signal(Signal::TERM, State::Leaving)?;
        Ok(kill_process(Pid::from_child(&self.child), Signal::CONT)?)
    }

    /// Returns once every thread has stopped. They go on until the one that got the signal has had a core.
    pub fn freeze(&mut self) -> Result<()> {
        self.signal(Signal::STOP, State::Frozen)?;
        let options = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
        retry_on_intr(|| waitid(WaitId::Pid(Pid::from_child(&self.child)), options))?;
        Ok(())
    }

    pub fn thaw(&mut self) -> Result<()> {
        self.signal(Signal::CONT, State::Running)
    }

    /// Returns once the process is gone. Does nothing if it already is.
    pub fn kill(&mut self) -> Result<()> {
        if self.state().exit_status().is_none() {
            self.child.kill()?;
            self.state = State::Stopped(self.child.wait()?);
            self.usage.resident_bytes = 0;
        }
        Ok(())
    }

    fn signal(&mut self, signal: Signal, next: State) -> Result<()> {
        // A reaped process's id may already be another's.
        ensure!(self.state().exit_status().is_none(), "the process has already ended");
        kill_process(Pid::from_child(&self.child), signal)?;
        if self.state != State::Leaving {
            self.state = next;
        }
        Ok(())
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        // This fails only if the process is already gone.
        let _ = self.kill();
    }
}

/// The parent-death signal comes when the spawning *thread* ends, so one thread that never ends spawns all.
fn spawn_from_lasting_thread(command: Command, affinity: CpuSet) -> io::Result<Child> {
    type Job = (Command, CpuSet, mpsc::Sender<io::Result<Child>>);
    static SPAWNER: LazyLock<mpsc::Sender<Job>> = LazyLock::new(|| {
        let (sender, jobs) = mpsc::channel::<Job>();
        thread::spawn(move || {
            for (mut command, affinity, answer) in jobs {
                // A child inherits the affinity of the thread that starts it.
                let child =
                    sched_setaffinity(None, &affinity).map_err(Into::into).and_then(|()| command.spawn());
                answer.send(child).expect("the caller waits for its child");
            }
        });
        sender
    });
    let (answer, answered) = mpsc::channel();
    SPAWNER.send((command, affinity, answer)).expect("the spawning thread never ends");
    answered.recv().expect("the spawning thread answers every job")
}

fn read_usage(pid: u32) -> Option<Usage> {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    // proc(5) numbers the fields from 1. The second is the name, in brackets, and may hold spaces.
    let fields: Vec<&str> = stat.rsplit_once(") ")?.1.split(' ').collect();
    let field = |number: usize| fields.get(number - 3)?.parse::<u64>().ok();
    Some(Usage {
        cpu_seconds: (field(14)? + field(15)?) as f64 / rustix::param::clock_ticks_per_second() as f64,
        resident_bytes: field(24)? * rustix::param::page_size() as u64,
    })
}

#[cfg(test)]
mod tests {
    use std::os::unix::process::ExitStatusExt;
    use std::time::Duration;

    use super::*;

    fn sleeper(seconds: &str) -> Process {
        let mut command = Command::new("sleep");
        command.arg(seconds);
        Process::spawn(command, Path::new("/dev/null"), &[]).unwrap()
    }

    fn final_state(process: &mut Process) -> State {
        while process.state().exit_status().is_none() {
            thread::sleep(Duration::from_millis(5));
        }
        process.state()
    }

    #[test]
    fn a_process_outlives_the_thread_that_asked_for_it_but_not_its_handle() {
        let mut process = thread::spawn(|| sleeper("600")).join().unwrap();
        thread::sleep(Duration::from_millis(50));
        assert_eq!(process.state(), State::Running);
        assert!(process.usage().resident_bytes > 0);
        let pid = process.pid();
        drop(process);
        assert!(read_usage(pid).is_none());
    }

    #[test]
    fn a_frozen_process_can_be_terminated() {
        let mut process = sleeper("600");
        process.freeze().unwrap();
        assert_eq!(process.state(), State::Frozen);
        process.terminate().unwrap();
        assert_eq!(final_state(&mut process), State::Stopped(ExitStatus::from_raw(15)));
        assert!(process.freeze().is_err());
    }

    #[test]
    fn an_exit_that_nobody_asked_for_is_a_crash() {
        assert!(matches!(final_state(&mut sleeper("0")), State::Crashed(_)));
    }
}
