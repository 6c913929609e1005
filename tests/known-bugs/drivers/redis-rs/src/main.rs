//! redis-rs-load ADDRESS default|tuned WORKERS TAGS KINDS: prints one line per anomaly, and totals when its input closes.
use redis::{RedisResult, cluster::*, cmd};
use std::{
    collections::HashMap,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::*,
};
static STOP: AtomicBool = AtomicBool::new(false);
fn say(k: &str, w: &str, d: String) {
    println!("{:.3}\t{k}\t{w}\t{}", UNIX_EPOCH.elapsed().unwrap().as_secs_f64(), d.replace('\n', " "))
}
struct W {
    kind: String,
    id: u64,
    r: u64,
    tags: u64,
    book: HashMap<String, i64>,
    total: u64,
}
impl W {
    fn rand(&mut self, n: u64) -> u64 {
        self.r = self.r.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
        (self.r >> 33) % n
    }
    fn key(&mut self) -> String {
        let t = self.rand(self.tags);
        format!("{{t{t}}}:{}:{}:{}", self.kind, std::process::id(), self.id)
    }
    fn saw(&mut self, ks: &[String], r: RedisResult<Vec<i64>>, t: Instant) {
        self.total += 1;
        if t.elapsed().as_secs() >= 2 {
            say(&self.kind, "slow", format!("{:?}", t.elapsed()))
        }
        match r {
            Err(e) => {
                say(&self.kind, "error", e.to_string());
                for k in ks {
                    self.book.insert(k.clone(), -1);
                }
            }
            Ok(vs) => {
                for (k, v) in ks.iter().zip(vs) {
                    let b = self.book.insert(k.clone(), v).unwrap_or(0);
                    if b >= 0 && v != b + 1 {
                        say(
                            &self.kind,
                            if v > b { "TWICE" } else { "LOST_OR_REORDERED" },
                            format!("{k} got {v} after {b}"),
                        )
                    }
                }
            }
        }
    }
}
#[tokio::main(worker_threads = 1)]
async fn main() {
    let a: Vec<String> = std::env::args().collect();
    let mut b = ClusterClient::builder([format!("redis://{}", a[1])]);
    if a[2] == "tuned" {
        let t = Duration::from_millis(200);
        b = b.response_timeout(t).connection_timeout(t).min_retry_wait(10).max_retry_wait(50)
    }
    let client = b.build().unwrap();
    let shared = client.get_async_connection().await.unwrap();
    let pause: Option<u64> = a.get(6).map(|p| p.parse().unwrap());
    let (mut tasks, mut threads) = (vec![], vec![]);
    for kind in a[5].split(',') {
        for id in 0..a[3].parse().unwrap() {
            let mut w = W {
                kind: kind.into(),
                id,
                r: id * 77 + kind.len() as u64,
                tags: a[4].parse().unwrap(),
                book: HashMap::new(),
                total: 0,
            };
            let kind = kind.to_string();
            let script = redis::Script::new("return redis.call('incr',KEYS[1])");
            if kind.starts_with("sync") {
                let mut c = client.get_connection().unwrap();
                threads.push(std::thread::spawn(move || {
                    while !STOP.load(Relaxed) {
                        let t = Instant::now();
                        let mut ks = vec![w.key()];
                        let k = ks[0].clone();
                        let r = match &kind[4..] {
                            "incr" => cmd("INCR").arg(&k).query(&mut c).map(|v| vec![v]),
                            "script" => script.key(&k).invoke(&mut c).map(|v| vec![v]),
                            "tx" => {
                                ks.push(k.clone());
                                redis::pipe().atomic().incr(&k, 1).incr(&k, 1).query(&mut c)
                            }
                            "pipe" => {
                                ks.clear();
                                let mut p = cluster_pipe();
                                for _ in 0..15 {
                                    let k = w.key();
                                    for _ in 0..2 {
                                        p.incr(&k, 1);
                                        ks.push(k.clone())
                                    }
                                }
                                p.query(&mut c)
                            }
                            _ => {
                                ks.clear();
                                let k = format!("{{t{}}}:shared", w.rand(w.tags.min(20)));
                                let other = w.key();
                                redis::transaction(&mut c, &[&k], |c, p| {
                                    let v: Option<i64> = cmd("GET").arg(&k).query(c)?;
                                    if kind.ends_with('2') {
                                        cmd("GET").arg(&other).exec(c)?;
                                    }
                                    let r: Option<(i64,)> = p.incr(&k, 1).query(c)?;
                                    if let Some((n,)) = r
                                        && n != v.unwrap_or(0) + 1
                                    {
                                        say(&kind, "UNWATCHED", format!("{k} {v:?} {n}"))
                                    };
                                    Ok(r.map(|_| vec![]))
                                })
                            }
                        };
                        w.saw(&ks, r, t);
                        std::thread::sleep(Duration::from_millis(pause.unwrap_or(2)))
                    }
                    say(&kind, "total", w.total.to_string())
                }));
                continue;
            }
            let mut c = if pause.is_some() || kind.starts_with("watch") {
                client.get_async_connection().await.unwrap()
            } else {
                shared.clone()
            };
            tasks.push(tokio::spawn(async move {
                while !STOP.load(Relaxed) {
                    let t = Instant::now();
                    let mut ks = vec![w.key()];
                    let k = ks[0].clone();
                    let r = match &kind[..] {
                        "incr" => cmd("INCR").arg(&k).query_async(&mut c).await.map(|v| vec![v]),
                        "script" => script.key(&k).invoke_async(&mut c).await.map(|v| vec![v]),
                        "watch" | "watch2" => {
                            ks.clear();
                            let s = format!("{{t{}}}:shared", w.rand(w.tags.min(6)));
                            async {
                                cmd("WATCH").arg(&s).exec_async(&mut c).await?;
                                let v: Option<i64> = cmd("GET").arg(&s).query_async(&mut c).await?;
                                if kind == "watch2" {
                                    for _ in 0..5 {
                                        cmd("GET").arg(w.key()).exec_async(&mut c).await?;
                                    }
                                }
                                let r: Option<(i64,)> =
                                    redis::pipe().atomic().incr(&s, 1).query_async(&mut c).await?;
                                if let Some((n,)) = r
                                    && n != v.unwrap_or(0) + 1
                                {
                                    say(&kind, "UNWATCHED", format!("{s} read {v:?}, made {n}"))
                                };
                                Ok(vec![])
                            }
                            .await
                        }
                        "mget" => {
                            let q: Vec<_> = (0..8).map(|_| w.key()).collect();
                            ks.clear();
                            cmd("MGET").arg(&q).exec_async(&mut c).await.map(|_| vec![])
                        }
                        "tx" => {
                            ks.push(k.clone());
                            redis::pipe().atomic().incr(&k, 1).incr(&k, 1).query_async(&mut c).await
                        }
                        _ => {
                            ks = vec![k.clone(); kind[4..].parse().unwrap()];
                            let mut p = redis::pipe();
                            for k in &ks {
                                p.incr(k, 1);
                            }
                            p.query_async(&mut c).await
                        }
                    };
                    w.saw(&ks, r, t);
                    tokio::time::sleep(Duration::from_millis(pause.unwrap_or(1))).await
                }
                say(&kind, "total", w.total.to_string())
            }))
        }
    }
    tokio::task::spawn_blocking(|| std::io::stdin().lines().count()).await.unwrap();
    STOP.store(true, Relaxed);
    for t in tasks {
        t.await.unwrap()
    }
    for t in threads {
        t.join().unwrap()
    }
}
