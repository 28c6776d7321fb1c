use twinvol::memory;

#[global_allocator]
static ALLOCATOR: memory::Allocator = memory::Allocator;

fn main() -> std::process::ExitCode {
    memory::suit_store_of(0);
    twinvol::cli::main()
}
