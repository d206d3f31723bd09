//! The command line.

use anyhow::Result;
use clap::{Parser, Subcommand};

use crate::local::Program;
use crate::{demo, dev, log, node, operator, output, process};

/// Anonymous prepaid credit for metered APIs.
#[derive(Parser)]
#[command(name = "quietmeter", version)]
pub struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Deposit, pay, race a proof and kill a gateway on a throwaway cluster
    Demo,
    /// Run a whole cluster on this machine
    Dev(dev::Args),
    /// Hold credit and pay for calls
    Wallet(quietmeter_wallet_proxy::cli::Args),
    /// Run one node from its bundle
    Run(node::Args),
    /// Carry sealed calls to a provider's gateways, so that they never see who is calling
    Relay(node::relay::Args),
    /// Give one stopped ledger node its data from a backup, after most ledger disks were lost
    Restore(node::restore::Args),
    #[command(flatten)]
    Operator(operator::Command),
}

impl Cli {
    /// `program` is how `dev` and `demo` start their nodes.
    pub fn run(self, program: Program) -> Result<()> {
        process::raise_file_limit();
        let mut runtime = match self.command {
            // Each role starts the threads that it needs.
            Command::Run(_) | Command::Relay(_) => tokio::runtime::Builder::new_current_thread(),
            _ => tokio::runtime::Builder::new_multi_thread(),
        };
        // Tokio panics if it has no thread left for blocking work and cannot start one.
        let runtime = runtime.thread_keep_alive(std::time::Duration::MAX).enable_all().build()?;
        let outcome = runtime.block_on(async {
            match self.command {
                Command::Demo => demo::run(program).await,
                Command::Dev(args) => dev::run(args, program).await,
                Command::Wallet(args) => quietmeter_wallet_proxy::cli::run(args).await,
                Command::Run(args) => node::run(args).await,
                Command::Relay(args) => node::relay::run(args).await,
                Command::Restore(args) => node::restore::run(args).await,
                Command::Operator(command) => command.run().await,
            }
        });
        // Dropping it would wait for a name look-up that nobody needs any more.
        runtime.shutdown_background();
        outcome
    }
}

/// Of a store process that must not be started again. `ops/quietmeter@.service` names it too.
const SUPERSEDED: u8 = 78;

/// Prints a failure with its causes, and ends the process.
pub fn exit(outcome: Result<()>) -> ! {
    let code = match &outcome {
        Ok(()) => 0,
        Err(error) if error.is::<quietmeter_store::Superseded>() => SUPERSEDED,
        Err(_) => 1,
    };
    log::finish(move || quietmeter_wallet_proxy::exit(code.into()));
    if let Err(error) = outcome {
        output::note(format_args!("error: {}", output::explain(&error)));
    }
    quietmeter_wallet_proxy::exit(code.into())
}
