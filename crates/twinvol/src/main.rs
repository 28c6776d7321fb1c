fn main() -> std::process::ExitCode {
    twinvol::cli::main()
}
