//! A pool whose memory nodes can be moved, damaged and replaced.

use super::*;

pub struct Memory {
    pub process: Option<Tenure>,
    pub address: SocketAddr,
    pub directory: TempDir,
    _port: Port,
}

/// Memory nodes, and one compute node.
pub struct Site {
    pub memory: Vec<Memory>,
    /// What commands are given as the pool, if not those.
    pub listed: Option<String>,
    pub mebibytes: u64,
    /// Of the memory nodes that start next.
    pub delay_ms: u64,
    pub flags: &'static str,
    pub compute: Option<Tenure>,
    pub port: Port,
}

pub fn value_of(key: usize) -> String {
    format!("<value {key:05}>{}", ".".repeat(VALUE_BYTES))
}

impl Site {
    pub fn new(hosts: &[u8], mebibytes: u64, init_flags: &str) -> Site {
        let mut site = Site::uninitialised(hosts, mebibytes);
        succeeds(&site.line(&format!("init --partitions 16 --segment-size 64KiB {init_flags}")));
        site.restart_compute();
        site
    }

    pub fn uninitialised(hosts: &[u8], mebibytes: u64) -> Site {
        let mut site = Site {
            memory: Vec::new(),
            listed: None,
            mebibytes,
            delay_ms: 0,
            flags: "",
            compute: None,
            port: port(),
        };
        for (member, &host) in hosts.iter().enumerate() {
            let (port, directory) = (port(), TempDir::new().unwrap());
            site.memory.push(Memory { process: None, address: port.address, directory, _port: port });
            site.start_on(member, host);
        }
        site
    }

    pub fn line(&self, command: &str) -> String {
        let addresses = Vec::from_iter(self.memory.iter().map(|node| node.address.to_string()));
        format!("{command} --pool {}", self.listed.clone().unwrap_or(addresses.join(",")))
    }

    pub fn start(&mut self, member: usize) {
        let (size, node) = (self.mebibytes, &mut self.memory[member]);
        let (address, directory) = (node.address, node.directory.path().display());
        node.process = None;
        let line = format!("memory --listen {address} --dir {directory} --size {size}MiB --allow-volatile");
        node.process = Some(Tenure::start(&format!("{line} --delay {}ms {}", self.delay_ms, self.flags)));
        eventually("a memory node to listen", || TcpStream::connect(address).ok());
    }

    pub fn start_on(&mut self, member: usize, host: u8) {
        self.memory[member].address.set_ip(Ipv4Addr::new(127, 0, 0, host).into());
        self.start(member);
    }

    /// Returns the command that adds it.
    pub fn start_another(&mut self, host: u8, flags: &str) -> String {
        let (port, directory) = (port(), TempDir::new().unwrap());
        self.memory.push(Memory { process: None, address: port.address, directory, _port: port });
        let member = self.memory.len() - 1;
        self.start_on(member, host);
        self.line(&format!("add-memory --address {} {flags}", self.memory[member].address))
    }

    pub fn move_to(&mut self, member: usize, host: u8) {
        self.start_on(member, host);
        succeeds(&self.line(&format!("move-memory --address {}", self.memory[member].address)));
    }

    pub fn stop(&mut self, members: &[usize]) {
        members.iter().for_each(|&member| self.memory[member].process = None);
    }

    /// With nothing in its cache.
    pub fn restart_compute(&mut self) {
        self.compute = None;
        let line = self.line(&format!("compute --listen {} --threads 1 --cache 1MiB", self.port.address));
        self.compute = Some(Tenure::start(&line));
    }

    pub fn json(&self, command: &str) -> Value {
        let mut tool =
            Tenure::start_with(&self.line(command), |tool| _ = tool.stderr(std::process::Stdio::null()));
        tool.wait();
        serde_json::from_str(&tool.output()).unwrap_or_default()
    }

    pub fn status(&self) -> Value {
        self.json("status --json")
    }

    #[track_caller]
    pub fn await_status(&self, field: &str) -> Value {
        eventually(field, || Some(self.status()).filter(|status| status[field] == true))
    }

    pub fn write(&self, keys: Range<usize>) {
        let mut client = eventually("the compute node", || Client::connect(self.port.address).ok());
        for key in keys {
            let (command, ok) = (["SET", &key.to_string(), &value_of(key)], Reply::Status("OK".into()));
            if client.call(&command).ok().as_ref() != Some(&ok) {
                assert_eq!(call(self.port.address, &command), ok, "{}", self.json("check --json"));
            }
        }
    }

    #[track_caller]
    pub fn read(&self, keys: Range<usize>) {
        for key in keys {
            let reply = call(self.port.address, &["GET", &key.to_string()]);
            assert!(reply == Reply::Bulk(value_of(key).into()), "{key} is {:.200}", format!("{reply:?}"));
        }
    }

    /// They come back afterwards.
    #[track_caller]
    pub fn read_without(&mut self, members: &[usize], keys: Range<usize>) {
        self.await_status(SAFE);
        self.stop(members);
        self.restart_compute();
        self.read(keys);
        members.iter().for_each(|&member| self.start(member));
    }

    /// Flips a bit at each of the offsets that `choose` finds, given the member's segments.
    pub fn damage(&self, member: u16, choose: impl Fn(u32, &[u8]) -> Vec<usize> + 'static) {
        let address = self.memory[usize::from(member)].address.to_string();
        let flip = async move {
            let pool = Pool::open(&[&address], &Secrets::default()).await.unwrap();
            let link = Link::connect(&address, &Secrets::default(), Rc::default()).await.unwrap();
            let mut flipped = 0;
            for index in 0..pool.segment_count(MemberId(member)) {
                let start = pool.segment_address(MemberId(member), index);
                let bytes = link.read(start, pool.layout().segment_bytes).await.unwrap();
                for offset in choose(index, &bytes) {
                    link.write(start + offset as u64, 1, vec![bytes[offset] ^ 1].into()).await.unwrap();
                    flipped += 1;
                }
            }
            flipped
        };
        assert!(block_on(flip).unwrap() > 0);
    }

    /// The first value in each segment, where a look at the segment's end does not find it.
    pub fn damage_values(&self, member: u16) {
        self.damage(member, |_, bytes| Vec::from_iter(first_value(bytes).map(|offset| offset + 100)));
    }
}

pub fn first_value(segment: &[u8]) -> Option<usize> {
    segment.windows(7).position(|window| window == b"<value ")
}
