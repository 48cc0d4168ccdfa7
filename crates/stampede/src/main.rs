//! The Stampede command line.

pub mod cluster_arguments;
pub mod commands;
pub mod exit;
pub mod json_error;
pub mod output;
pub mod source_arguments;

use std::process::ExitCode;

use clap::Parser;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A sharded, replicated, in-memory store with strictly serializable transactions.
#[derive(Parser)]
#[command(name = "stampede", version, after_help = exit::EXIT_CODE_HELP)]
struct Arguments {
    #[command(subcommand)]
    command: commands::Command,
}

/// Makes a panic in any thread end the process, in every build profile. A server that lost one
/// worker would keep answering pings for partitions that it no longer serves.
fn install_abort_hook() {
    let print_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |info| {
        exit::start_exit_watchdog(|| std::process::abort());
        print_panic(info);
        std::process::abort();
    }));
}

/// Exits after invalid arguments, `--help` or `--version`.
fn parse_arguments() -> Arguments {
    Arguments::try_parse().unwrap_or_else(|error| {
        if error.use_stderr()
            && let Some(form) = json_error::JsonErrorForm::from_arguments(std::env::args_os())
        {
            form.print_error(&anyhow::Error::msg(error.to_string()));
        }
        error.exit()
    })
}

fn main() -> ExitCode {
    install_abort_hook();
    match parse_arguments().command.run() {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => exit::report_error(&error),
    }
}
