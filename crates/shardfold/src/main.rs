fn main() -> std::process::ExitCode {
    shardfold::run_command_line(std::env::args_os().skip(1)).into()
}
