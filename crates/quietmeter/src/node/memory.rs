//! The memory that a gateway keeps within if its settings name none.

use std::path::Path;

use quietmeter_gateway::DEFAULT_MEMORY;

/// A thread carries about 450 chats a second, whose streams and kept answers take this.
const THREAD_BYTES: usize = 256 << 20;
/// As for the setting.
const LEAST_BYTES: usize = 512 << 20;

/// What its threads can use, and at most half of the machine's. The kernel's socket buffers need some of the rest.
pub fn of_a_gateway(threads: usize) -> usize {
    let read = |path: &Path| std::fs::read_to_string(path).ok();
    fitting(threads, of_the_machine(read))
}

fn fitting(threads: usize, machine: Option<usize>) -> usize {
    let wanted = threads.saturating_mul(THREAD_BYTES).max(DEFAULT_MEMORY);
    wanted.min(machine.map_or(DEFAULT_MEMORY, |all| all / 2)).max(LEAST_BYTES)
}

/// The least of what it has and of the limits on this process's control groups, in either version of those.
fn of_the_machine(read: impl Fn(&Path) -> Option<String>) -> Option<usize> {
    let summary = read("/proc/meminfo".as_ref())?;
    let total =
        summary.lines().find_map(|line| line.strip_prefix("MemTotal:")?.strip_suffix("kB"))?;
    let mut least = total.trim().parse::<usize>().ok()?.saturating_mul(1 << 10);
    for line in read("/proc/self/cgroup".as_ref()).unwrap_or_default().lines() {
        let (root, group, file) = match line.splitn(3, ':').collect::<Vec<_>>()[..] {
            [_, "", group] => ("/sys/fs/cgroup", group, "memory.max"),
            [_, "memory", group] => ("/sys/fs/cgroup/memory", group, "memory.limit_in_bytes"),
            _ => continue,
        };
        for group in Path::new(group.trim_start_matches('/')).ancestors() {
            let limit = read(&Path::new(root).join(group).join(file));
            least = limit.and_then(|it| it.trim().parse().ok()).map_or(least, |it| least.min(it));
        }
    }
    Some(least)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_grows_with_the_threads_and_stays_within_half_of_the_machine() {
        let cases =
            [(2, Some(64)), (16, Some(64)), (16, Some(6)), (4, Some(2)), (1, Some(0)), (64, None)];
        let chosen = cases.map(|(threads, all)| fitting(threads, all.map(|it| it << 30)) >> 20);
        assert_eq!(chosen, [2048, 4096, 3072, 1024, 512, 2048]);
    }

    #[test]
    fn a_limit_on_its_group_or_any_above_counts_as_the_machines() {
        for (groups, file, limit, expected) in [
            ("0::/a/b\n", "/sys/fs/cgroup/a/b/memory.max", "max\n", 8 << 30),
            ("0::/a/b\n", "/sys/fs/cgroup/a/memory.max", "1073741824\n", 1 << 30),
            ("0::/\n", "/sys/fs/cgroup/memory.max", "1073741824\n", 1 << 30),
            (
                "3:cpu:/c\n2:memory:/docker/1\n",
                "/sys/fs/cgroup/memory/memory.limit_in_bytes",
                "4096\n",
                4096,
            ),
        ] {
            let files = [
                ("/proc/meminfo", "MemTotal:   8388608 kB\n"),
                ("/proc/self/cgroup", groups),
                (file, limit),
            ];
            let read = |path: &Path| Some(files.iter().find(|it| path == it.0)?.1.into());
            assert_eq!(of_the_machine(read), Some(expected), "{file}");
        }
    }
}
