//! M18: a burst leaves no collapse behind it, though clients time out and send everything again.

use tenure_sim::Evening;

/// The burst is measured against the afternoon, whose load is half of what the processors can serve.
fn passes(evening: Evening, least_share_of_afternoon: f64) {
    let report = Evening { burst: Some(150), patience_ms: 250, ..evening }.simulate(0, false);
    assert_eq!(report.verdict, Ok(()));
    let rate = |name| {
        let phase = report.phases.iter().find(|phase| phase.name == name).unwrap();
        phase.answers as f64 / (phase.span.end - phase.span.start).as_secs_f64()
    };
    for name in ["burst", "aftermath", "recovery"] {
        assert!(rate(name) >= least_share_of_afternoon * rate("afternoon"), "{name}: {:#?}", report.phases);
    }
}

#[test]
fn a_pool_that_is_the_limit_goes_on_serving() {
    passes(Evening { member_rate: Some(1500), ..Evening::USUAL }, 0.9);
}
