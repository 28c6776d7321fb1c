#[global_allocator]
static ALLOCATOR: twinvol::memory::Allocator = twinvol::memory::Allocator;

fn main() -> std::process::ExitCode {
    twinvol::cli::main()
}
