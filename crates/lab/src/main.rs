use anyhow::Result;
use clap::Parser;
use quietmeter::local::Program;
use quietmeter_lab::{Mint, bench};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Load, faults and simulation for Quietmeter. For development only.
#[derive(Parser)]
#[command(name = "quietmeter-lab", version)]
enum Lab {
    /// Open-loop load, with every answer and ticket checked
    Bench(bench::Args),
    /// Load and random faults on real processes, with the record held against each promise
    Chaos(quietmeter_lab::chaos::Args),
    /// One report from the saved runs of several machines
    Merge(bench::merge::Args),
    /// Keep depositing, and try the newest and the oldest root at every gateway
    Roots(quietmeter_lab::roots::Args),
    /// Many short epochs under load and faults, to show that nothing grows or is forgotten too soon
    Soak(quietmeter_lab::soak::Args),
    #[command(flatten)]
    Store(quietmeter_sim::Command),
    /// The cost of an open stream and of an event that is passed on, beside nginx
    Streams(quietmeter_lab::streams::Args),
    /// Fill a ledger through its billing API, then spend from it, restart it and back it up
    Deposits(quietmeter_lab::deposits::Args),
    /// The cost of each cryptographic step
    Micro(quietmeter_lab::micro::Args),
    /// What a wallet costs its user in time, CPU, memory and fees, for any releases in turn
    Wallet(quietmeter_lab::wallet::Args),
    /// As `quietmeter provision`, but keep the setup's trapdoor, so that the lab can forge proofs
    Provision {
        #[arg(long, value_name = "DIR")]
        cluster: std::path::PathBuf,
    },
    /// Stop a cluster's epochs for good, go on to EPOCH if that is later, and print the epoch
    ///
    /// Only epochs of under a minute can be stepped.
    Step {
        #[arg(long, value_name = "DIR")]
        cluster: std::path::PathBuf,
        epoch: Option<quietmeter_protocol::Epoch>,
    },
    /// One more process of load, which `bench` starts
    #[command(hide = true)]
    Load,
    /// The product's own command line. The lab's nodes run through it
    #[command(hide = true)]
    Quietmeter(quietmeter::Cli),
}

fn main() {
    quietmeter::process::raise_file_limit();
    quietmeter::exit(run(Lab::parse(), Program::current(&["quietmeter"])))
}

fn run(lab: Lab, program: Program) -> Result<()> {
    // The simulator catches a panic, to report its seed.
    if !matches!(lab, Lab::Store(_)) {
        quietmeter::process::abort_on_panic(false);
    }
    match lab {
        Lab::Bench(args) => bench::run(args, program),
        Lab::Chaos(args) => quietmeter_lab::chaos::run(args, program),
        Lab::Load => bench::helpers::serve(),
        Lab::Merge(args) => bench::merge::run(args),
        Lab::Roots(args) => quietmeter_lab::roots::run(args),
        Lab::Soak(args) => quietmeter_lab::soak::run(args, program),
        Lab::Store(command) => command.run(),
        Lab::Streams(args) => quietmeter_lab::streams::run(args, program),
        Lab::Deposits(args) => quietmeter_lab::deposits::run(args, program),
        Lab::Micro(args) => quietmeter_lab::micro::run(args, program),
        Lab::Wallet(args) => quietmeter_lab::wallet::run(args, program),
        Lab::Provision { cluster } => Mint::provision(&cluster),
        Lab::Step { cluster, epoch } => tokio::runtime::Runtime::new()?.block_on(async {
            let operator = quietmeter::operator::Operator::open(&cluster)?;
            println!("{}", quietmeter_lab::step_to(&operator, epoch.unwrap_or(0)).await?);
            Ok(())
        }),
        Lab::Quietmeter(cli) => cli.run(program),
    }
}
