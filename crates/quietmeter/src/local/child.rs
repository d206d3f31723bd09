//! The process of one local node.

use std::fs::{self, File};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result};
use quietmeter_deploy::{Cluster, Node};
use rustix::process::Signal;

use crate::process::STOP_WITH_STDIN;

/// The start of a command line that behaves as `quietmeter`.
#[derive(Clone, Debug)]
pub struct Program(Vec<String>);

impl Program {
    pub fn at(path: impl AsRef<Path>) -> Self {
        Self(vec![text(path.as_ref())])
    }

    /// The running executable, with `arguments` before the subcommand.
    pub fn current(arguments: &[&str]) -> Self {
        let mut program = Self::at(std::env::current_exe().expect("a process has an executable"));
        program.0.extend(arguments.iter().map(|argument| argument.to_string()));
        program
    }

    pub fn command(&self) -> Command {
        let mut command = Command::new(&self.0[0]);
        command.args(&self.0[1..]);
        command
    }
}

pub struct NodeProcess {
    pub node: Node,
    pub data_dir: PathBuf,
    pub log: PathBuf,
    /// Running this brings the node back.
    pub argv: Vec<String>,
    pid_file: PathBuf,
    child: Option<Child>,
}

impl NodeProcess {
    /// For a node of a provisioned cluster. It is not started.
    pub fn new(cluster: &Cluster, node: &Node, program: &Program) -> Result<Self> {
        let data_dir = cluster.directory.join("data").join(&*node.name);
        let logs = cluster.directory.join("logs");
        quietmeter_files::make_private_dir(&data_dir)?;
        quietmeter_files::make_private_dir(&logs)?;
        let (log, pid_file) =
            (logs.join(format!("{}.log", node.name)), logs.join(format!("{}.pid", node.name)));
        let mut argv = program.0.clone();
        argv.push("run".into());
        let bundle = cluster.bundle_path(&node.name);
        for (flag, path) in
            [("--bundle", &bundle), ("--data", &data_dir), ("--pid-file", &pid_file)]
        {
            argv.extend([flag.into(), text(path)]);
        }
        Ok(Self { node: node.clone(), data_dir, log, argv, pid_file, child: None })
    }

    /// Does nothing if the node is running, whoever started it.
    pub fn start(&mut self) -> Result<()> {
        if self.pid().is_none() {
            let log = File::options().create(true).append(true).open(&self.log)?;
            let mut command = Program(self.argv.clone()).command();
            // In a group of its own, Ctrl-C reaches only the parent, which stops nodes in order.
            command.process_group(0).env(STOP_WITH_STDIN, "1").stdin(Stdio::piped());
            let child = command.stdout(log.try_clone()?).stderr(log).spawn();
            self.child = Some(child.with_context(|| format!("cannot run {}", self.argv[0]))?);
        }
        Ok(())
    }

    /// The id of the running node, which is another's child if it was brought back by its `argv`.
    pub fn pid(&mut self) -> Option<u32> {
        self.child.take_if(|child| !matches!(child.try_wait(), Ok(None)));
        if let Some(child) = &self.child {
            return Some(child.id());
        }
        // Only a live node holds the lock, so the id cannot be one that was handed out again.
        let file = File::open(&self.pid_file).ok()?;
        let is_held = file.try_lock_shared().is_err();
        // Closing is not enough: a process that another thread is spawning shares the open file, and
        // its lock would tell the node that is started next that it is already running.
        let _ = file.unlock();
        is_held.then(|| fs::read_to_string(&self.pid_file).ok()?.trim().parse().ok())?
    }

    /// Whether the process that [`Self::start`] made has ended since the last call.
    pub fn has_exited(&mut self) -> bool {
        self.child.take_if(|child| !matches!(child.try_wait(), Ok(None))).is_some()
    }

    pub fn signal(&mut self, signal: Signal) {
        if let Some(pid) = self.pid() {
            // It fails only if the process has just ended.
            let _ = super::signal(pid, signal);
        }
    }

    /// SIGKILL, and for an own child a wait until it is gone.
    pub fn kill(&mut self) {
        self.signal(Signal::KILL);
        if let Some(mut child) = self.child.take() {
            let _ = child.wait();
        }
    }

    pub fn last_log_line(&self) -> String {
        let log = fs::read_to_string(&self.log).unwrap_or_default();
        log.lines().last().unwrap_or("its log is empty").to_owned()
    }
}

impl Drop for NodeProcess {
    fn drop(&mut self) {
        self.kill();
    }
}

fn text(path: &Path) -> String {
    path.to_string_lossy().into_owned()
}
