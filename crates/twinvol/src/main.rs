#[global_allocator]
static ALLOCATOR: twinvol::system::memory::Allocator = twinvol::system::memory::Allocator;

fn main() -> std::process::ExitCode {
    twinvol::cli::main()
}
