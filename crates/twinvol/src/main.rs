use twinvol::memory;

#[global_allocator]
static ALLOCATOR: memory::Allocator = memory::Allocator;

/// Runs before the allocator's own constructor, which would otherwise take a 2 MiB huge page in
/// every node and every command.
// SAFETY: the section holds pointers to functions that take and return nothing, and this one only
// makes a system call, which needs no part of the runtime.
#[allow(unsafe_code)]
#[unsafe(link_section = ".init_array.00099")]
#[used]
static START_SMALL: extern "C" fn() = {
    extern "C" fn start_small() {
        memory::suit_store_of(0);
    }
    start_small
};

fn main() -> std::process::ExitCode {
    twinvol::cli::main()
}
