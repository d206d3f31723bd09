use clap::Parser;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() {
    // Tests run the debug build, and must not miss a panic.
    quietmeter::process::abort_on_panic(!cfg!(debug_assertions));
    quietmeter::exit(quietmeter::Cli::parse().run(quietmeter::local::Program::current(&[])))
}
