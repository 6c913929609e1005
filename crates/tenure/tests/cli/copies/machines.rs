//! Machines that are added to a full pool, and machines that run several members.

use super::*;

const KEYS: Range<usize> = 0..3000;
const MEMBERS: u16 = 2;

impl Site {
    pub(super) fn live_bytes(&self, member: usize) -> usize {
        self.json("check --json")["space"][member.to_string()]["live_bytes"].as_u64().unwrap_or(0) as usize
    }
}

#[test]
fn a_repair_gives_an_added_node_its_share_of_the_seats_and_the_data() {
    let mut site = Site::new(&[1, 2, 3], 16, "");
    site.write(KEYS);
    succeeds(&site.start_another(4, ""));
    succeeds(&site.line("repair"));
    let nodes = site.await_status(SAFE)["memory_nodes"].take();
    for member in 0..4 {
        let share = site.live_bytes(member) as f32 / (KEYS.len() * VALUE_BYTES) as f32;
        assert!(
            nodes[member]["partitions"] == 12 && (0.35..0.6).contains(&share),
            "{member} has {share}: {nodes}"
        );
    }
    site.read_without(&[0], KEYS);
}

/// Each machine in turn is replaced by one of another size.
#[test]
fn numbers_are_used_again_once_their_members_have_left() {
    const KEYS: Range<usize> = 0..300;
    let mut site = Site::uninitialised(&[1; 3], 16);
    let addresses = Vec::from_iter(site.memory.iter().map(|node| node.address.to_string()));
    let options = Options { partitions: Some(4), member_limit: 5, ..Options::default() };
    block_on(async move { tenure_pool::init(&addresses, &Secrets::none(), &options, found_member).await })
        .unwrap()
        .unwrap();
    site.restart_compute();
    for (oldest, mebibytes) in [16, 16, 8, 24].into_iter().enumerate() {
        site.write(KEYS);
        site.mebibytes = mebibytes;
        succeeds(&site.start_another(1, ""));
        succeeds(&site.line(&format!("repair --drain {}", site.memory[oldest].address)));
        site.stop(&[oldest]);
    }
    site.await_status(SAFE);
    site.stop(&[4]);
    site.restart_compute();
    site.read(KEYS);
}

struct Machine {
    process: Option<Tenure>,
    line: String,
    host: String,
    addresses: String,
    _kept: (TempDir, Vec<Port>),
}

impl Machine {
    fn start(host: u8) -> Machine {
        let ports = Port::reserve_row(MEMBERS).unwrap();
        let (directory, host, first) =
            (TempDir::new().unwrap(), format!("127.0.0.{host}"), ports[0].address.port());
        let line = format!(
            "memory --listen {host}:{first} --dir {} --size 32MiB --allow-volatile",
            directory.path().display()
        );
        let process = Some(Tenure::start(&format!("{line} --members {MEMBERS}")));
        Machine {
            process,
            line,
            addresses: format!("{host}:{first}-{}", first + MEMBERS - 1),
            host,
            _kept: (directory, ports),
        }
    }
}

#[test]
fn the_members_of_a_machine_are_started_added_drained_and_lost_as_one() {
    let mut machines = [1, 2, 3, 4, 5].map(Machine::start);
    let list =
        |machines: &[Machine]| Vec::from_iter(machines.iter().map(|it| it.addresses.clone())).join(",");
    succeeds(&format!(
        "init --pool {} --zones a,b,c --partitions 16 --segment-size 64KiB",
        list(&machines[..3])
    ));
    let mut site = Site { listed: Some(machines[2].addresses.clone()), ..Site::uninitialised(&[], 0) };
    site.restart_compute();
    site.write(KEYS);
    for (machine, zone) in machines[3..].iter().zip(["a", "b"]) {
        succeeds(&site.line(&format!("add-memory --address {} --zone {zone}", machine.addresses)));
    }
    assert_eq!(site.states(), ["up"; 10].join(" "));

    succeeds(&site.line(&format!("repair --drain {}", machines[0].host)));
    machines[..2].iter_mut().for_each(|machine| machine.process = None);
    succeeds(&site.line(&format!("repair --wait 1s --lost {}", machines[1].host)));
    site.await_status("can_lose_a_zone");
    assert_eq!(site.states(), ["up"; 6].join(" "));

    machines[3].process = None;
    site.restart_compute();
    site.read(KEYS);
    fails(&machines[3].line, "first started with --members 2");
    machines[3].process = Some(Tenure::start(&format!("{} --members {MEMBERS}", machines[3].line)));
    site.await_status(SAFE);
}
