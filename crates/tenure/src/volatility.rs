//! Whether a directory outlives a reboot and a container's replacement. What lies under it decides, not its path.

use std::fs::{self, File};
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};

const IN_MEMORY: &str = "lives in memory, so a reboot empties it";
const CONTAINER_LAYER: &str = "is a container's own layer, and goes with the container";

/// Creates the directory if it is missing, because only then is it known where its path leads.
pub fn require_durable(directory: &Path) -> Result<()> {
    let examine = || {
        fs::create_dir_all(directory)?;
        // A memory node's files are in here, and it may be a link or a mount of its own.
        let files = Some(directory.join("disk")).filter(|files| files.exists());
        Machine::this()?.judge_file(files.as_deref().unwrap_or(directory))
    };
    let verdict = examine().with_context(|| format!("cannot create or examine {directory:?}"))?;
    verdict.map_or(Ok(()), |verdict| bail!("{directory:?} is on {verdict}"))
}

struct Machine {
    /// As in `/proc/self/mountinfo`. It tells more than `statfs` does: the kind of a FUSE mount, and the device.
    mounts: String,
    sys: PathBuf,
    is_container: bool,
}

impl Machine {
    fn this() -> Result<Machine> {
        let is_marked = ["/.dockerenv", "/run/.containerenv"].iter().any(|mark| Path::new(mark).exists());
        Ok(Machine {
            mounts: String::from_utf8_lossy(&fs::read("/proc/self/mountinfo")?).into(),
            sys: "/sys".into(),
            is_container: is_marked || std::env::var_os("KUBERNETES_SERVICE_HOST").is_some(),
        })
    }

    /// By its mount's number, since btrfs gives files a device that no mount has.
    fn judge_file(&self, path: &Path) -> Result<Option<String>> {
        let file = File::open(path)?;
        let facts = fs::read_to_string(format!("/proc/self/fdinfo/{}", file.as_raw_fd()))?;
        Ok(facts.lines().find_map(|line| self.judge_mount(line.strip_prefix("mnt_id:")?.trim())))
    }

    fn judge_mount(&self, number: &str) -> Option<String> {
        let mount = self.mounts.lines().find(|line| line.split(' ').next() == Some(number))?;
        let (device, place) = (mount.split(' ').nth(2)?, mount.split(' ').nth(4)?);
        let mut words = mount.split_once(" - ")?.1.split(' ');
        let (kind, source) = (words.next()?, words.next()?);
        match kind {
            "tmpfs" | "devtmpfs" | "ramfs" | "rootfs" | "hugetlbfs" => {
                Some(format!("{kind}, which {IN_MEMORY}"))
            }
            "overlay" | "aufs" | "fuse.fuse-overlayfs" => Some(format!("{kind}, which {CONTAINER_LAYER}")),
            // A volume is a mount of its own.
            "btrfs" | "zfs" if self.is_container && place == "/" => {
                Some(format!("a {kind} root, which {CONTAINER_LAYER}"))
            }
            _ => {
                let entries = [self.sys.join("dev/block").join(device), source.into()];
                entries.iter().find_map(|entry| self.judge_device(entry))
            }
        }
    }

    /// `device` leads to something that has a block device's name.
    fn judge_device(&self, device: &Path) -> Option<String> {
        let device = device.canonicalize().unwrap_or_else(|_| device.into());
        let name = device.file_name()?.to_str()?;
        let is_numbered =
            |kind| name.strip_prefix(kind).is_some_and(|rest| rest.starts_with(char::is_numeric));
        if is_numbered("ram") || is_numbered("zram") {
            return Some(format!("/dev/{name}, which {IN_MEMORY}"));
        }
        let entry = self.sys.join("class/block").join(name);
        let below = if entry.join("partition").exists() {
            self.judge_device(&entry.join(".."))
        } else if let Ok(file) = fs::read_to_string(entry.join("loop/backing_file")) {
            match file.trim_end_matches('\n') {
                file if file.ends_with(" (deleted)") => Some("a deleted file, so a reboot empties it".into()),
                // A container may be unable to see the file.
                file => self.judge_file(Path::new(file)).ok()?,
            }
        } else {
            fs::read_dir(entry.join("slaves"))
                .ok()?
                .flatten()
                .find_map(|part| self.judge_device(&part.path()))
        };
        Some(format!("/dev/{name}, which is on {}", below?))
    }
}

#[cfg(test)]
mod tests {
    use tempfile::{NamedTempFile, TempDir};

    use super::*;

    const MOUNTS: &str = "\
        20 1 0:30 / / rw,relatime master:1 - overlay overlay rw,lowerdir=/l,upperdir=/u,workdir=/w\n\
        21 20 259:1 /volumes/a /tmp rw - ext4 /dev/nvme0n1p1 rw\n\
        22 20 0:31 / /var/lib/tenure rw shared:2 master:3 - tmpfs none rw\n\
        23 20 252:0 / /a\\040-\\040b rw - ext4 /dev/zram0 rw\n\
        24 20 0:32 / /rootless rw - fuse.fuse-overlayfs fuse-overlayfs rw\n\
        25 20 253:0 / /data rw - xfs /dev/rampart/data rw\n\
        26 1 0:33 /docker/btrfs/subvolumes/3f / rw - btrfs /dev/sda2 rw\n\
        27 1 0:34 / / rw - zfs tank/docker/3f rw\n\
        28 26 0:33 /docker/volumes/a/_data /data rw - btrfs /dev/sda2 rw\n";

    fn machine(sys: &TempDir, is_container: bool) -> Machine {
        Machine { mounts: MOUNTS.into(), sys: sys.path().into(), is_container }
    }

    #[test]
    fn the_file_system_decides_and_not_the_path() {
        let machine = machine(&TempDir::new().unwrap(), true);
        for (mount, cause) in [("20", "container"), ("22", "tmpfs"), ("23", "zram0"), ("24", "container")] {
            assert!(machine.judge_mount(mount).is_some_and(|verdict| verdict.contains(cause)), "{mount}");
        }
        assert_eq!(["21", "25"].map(|mount| machine.judge_mount(mount)), [None, None]);
    }

    #[test]
    fn a_containers_root_is_its_own_layer_on_btrfs_and_zfs() {
        let judge = |is_container| {
            ["26", "27", "28"]
                .map(|mount| machine(&TempDir::new().unwrap(), is_container).judge_mount(mount).is_some())
        };
        assert_eq!([judge(true), judge(false)], [[true, true, false], [false; 3]]);
    }

    #[test]
    fn a_device_is_as_volatile_as_what_lies_under_it() {
        let (sys, image) = (TempDir::new().unwrap(), NamedTempFile::new_in("/dev/shm").unwrap());
        let blocks = sys.path().join("class/block");
        for directory in ["loop90/loop", "loop91/loop", "dm-90/slaves/loop90"] {
            fs::create_dir_all(blocks.join(directory)).unwrap();
        }
        fs::write(blocks.join("loop90/loop/backing_file"), format!("{}\n", image.path().display())).unwrap();
        fs::write(blocks.join("loop91/loop/backing_file"), "/out/of/sight\n").unwrap();
        let machine = Machine { sys: sys.path().into(), ..Machine::this().unwrap() };
        let judge = |name: &str| machine.judge_device(&blocks.join(name));
        assert!(
            ["loop90", "dm-90"]
                .map(judge)
                .iter()
                .all(|it| it.as_ref().is_some_and(|it| it.contains("tmpfs")))
        );
        assert_eq!(judge("loop91"), None);
    }
}
