/// It can use huge pages for the map, and gives memory back after a burst.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> std::process::ExitCode {
    twinvol::use_huge_pages(false);
    twinvol::cli::main()
}
