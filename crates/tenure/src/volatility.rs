//! Whether a directory outlives a reboot and a container's replacement. Its file system decides, not its path.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result, bail};
use rustix::fs::{major, minor};

const IN_MEMORY: &str = "lives in memory, so a reboot empties it";
const CONTAINER_LAYER: &str = "is a container's own layer, and goes with the container";

/// Creates the directory if it is missing, because only then is it known where its path leads.
pub fn require_durable(directory: &Path) -> Result<()> {
    let examine = || {
        fs::create_dir_all(directory)?;
        // A memory node's files are in here, and it may be a link or a mount of its own.
        let files = Some(directory.join("disk")).filter(|files| files.exists());
        let device = rustix::fs::stat(files.as_deref().unwrap_or(directory))?.st_dev;
        let mounts = fs::read("/proc/self/mountinfo")?;
        anyhow::Ok(judge(&String::from_utf8_lossy(&mounts), &format!("{}:{}", major(device), minor(device))))
    };
    let verdict = examine().with_context(|| format!("cannot create or examine {directory:?}"))?;
    verdict.map_or(Ok(()), |verdict| bail!("{directory:?} is on {verdict}"))
}

/// `mounts` is as in `/proc/self/mountinfo`. It tells more than `statfs` does: the kind of a FUSE mount, and the device.
fn judge(mounts: &str, device: &str) -> Option<String> {
    let mount = mounts.lines().find(|line| line.split(' ').nth(2) == Some(device))?;
    let mut words = mount.split_once(" - ")?.1.split(' ');
    let (kind, source) = (words.next()?, words.next()?);
    let is_ram_disk = ["/dev/ram", "/dev/zram"]
        .iter()
        .any(|prefix| source.strip_prefix(prefix).is_some_and(|rest| rest.starts_with(char::is_numeric)));
    match kind {
        "tmpfs" | "devtmpfs" | "ramfs" | "rootfs" | "hugetlbfs" => Some(format!("{kind}, which {IN_MEMORY}")),
        "overlay" | "aufs" | "fuse.fuse-overlayfs" => Some(format!("{kind}, which {CONTAINER_LAYER}")),
        _ => is_ram_disk.then(|| format!("{source}, which {IN_MEMORY}")),
    }
}

#[cfg(test)]
mod tests {
    use super::judge;

    const MOUNTS: &str = "\
        20 1 0:30 / / rw,relatime master:1 - overlay overlay rw,lowerdir=/l,upperdir=/u,workdir=/w\n\
        21 20 259:1 /volumes/a /tmp rw - ext4 /dev/nvme0n1p1 rw\n\
        22 20 0:31 / /var/lib/tenure rw shared:2 master:3 - tmpfs none rw\n\
        23 20 252:0 / /a\\040-\\040b rw - ext4 /dev/zram0 rw\n\
        24 20 0:32 / /rootless rw - fuse.fuse-overlayfs fuse-overlayfs rw\n\
        25 20 253:0 / /data rw - xfs /dev/rampart/data rw\n";

    #[test]
    fn the_file_system_decides_and_not_the_path() {
        for (device, cause) in
            [("0:30", "container"), ("0:31", "tmpfs"), ("252:0", "zram0"), ("0:32", "container")]
        {
            assert!(judge(MOUNTS, device).is_some_and(|verdict| verdict.contains(cause)), "{device}");
        }
        assert_eq!(["259:1", "253:0"].map(|device| judge(MOUNTS, device)), [None, None]);
    }
}
