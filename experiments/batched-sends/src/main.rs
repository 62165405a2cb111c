//! Measures the CPU time of a gateway's writes to many cold sockets: one `send` per message against one `io_uring_enter` per
//! batch. See journal/gateway-cpu.md.
//!
//! `cargo run --release -p livejoin-experiment-batched-sends`

#[cfg(target_os = "linux")]
mod comparison;

fn main() -> anyhow::Result<()> {
    #[cfg(target_os = "linux")]
    return comparison::print_comparison();
    #[cfg(not(target_os = "linux"))]
    anyhow::bail!("io_uring requires Linux")
}
