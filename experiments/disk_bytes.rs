//! Replays traces of one memory node (address, length and stored bytes of each mutation, as u32) through a model of
//! its journal, and prints the disk bytes for each byte received. See journal/placing.md.

use std::collections::VecDeque;
fn main() {
    for f in std::env::args().skip(1) {
        let b = std::fs::read(&f).unwrap();
        let t: Vec<[usize; 3]> = b
            .chunks_exact(12)
            .map(|c| [0, 4, 8].map(|i| u32::from_le_bytes(c[i..i + 4].try_into().unwrap()) as usize))
            .collect();
        let size = t.iter().map(|m| m[0] + m[1]).max().unwrap();
        let total: usize = t.iter().map(|m| m[2] + 16).sum();
        println!(
            "{f}: size {} MiB, total {:.2} arrays, {} mutations",
            size >> 20,
            total as f64 / size as f64,
            t.len()
        );
        let from = total * 55 / 100;
        let mut h = [(0usize, 0usize); 24];
        let mut p = 0;
        for m in &t {
            p += m[2] + 16;
            if p > from {
                let k = (m[2] + 1).ilog2() as usize;
                h[k].0 += 1;
                h[k].1 += m[2] + 16
            }
        }
        for (k, x) in h.iter().enumerate() {
            if x.0 > 0 {
                print!("2^{k}: {} {:.0}%; ", x.0, 100. * x.1 as f64 / (total - from) as f64)
            }
        }
        println!();
        for th in [usize::MAX, 32 << 10, 16 << 10] {
            print!("in place from {:>6}:", th as isize);
            for j in [0.25, 0.375, 0.5, 0.75, 1.0, 1.2] {
                let usable = (j * size as f64) as usize;
                let n = size / 4096 + 1;
                let mut since = vec![0usize; n];
                let mut blank = vec![true; n];
                let mut q = VecDeque::new();
                let (mut pos, mut sent, mut disk) = (1, 0, 0);
                for m in &t {
                    sent += m[2] + 16;
                    let mut d = 0;
                    let mut jb = m[2] + 16;
                    for k in m[0] / 4096..(m[0] + m[1]).div_ceil(4096) {
                        let whole = m[0] <= k * 4096 && (k + 1) * 4096 <= m[0] + m[1];
                        let st = k * 4096 < m[0] + m[2];
                        if m[2] >= th && st && blank[k] {
                            jb -= ((k + 1) * 4096).min(m[0] + m[2]) - (k * 4096).max(m[0]);
                            d += 4096;
                            since[k] = 0;
                            blank[k] = false;
                            continue;
                        }
                        if !st && blank[k] && since[k] == 0 {
                            continue;
                        }
                        if st {
                            blank[k] = false
                        } else if whole {
                            blank[k] = true
                        }
                        if whole || since[k] == 0 {
                            since[k] = pos;
                            q.push_back((pos, k))
                        }
                    }
                    pos += jb;
                    d += jb;
                    while let Some(&(p, k)) = q.front() {
                        if p + usable > pos {
                            break;
                        }
                        q.pop_front();
                        if since[k] == p {
                            since[k] = 0;
                            if !blank[k] {
                                d += 4096
                            }
                        }
                    }
                    if sent > from {
                        disk += d
                    }
                }
                print!("  J={j}: {:.2}", disk as f64 / (total - from) as f64)
            }
            println!()
        }
    }
}
