//! Each test gives the checker a minimal history with one known anomaly, or a near miss.

use stampede_workload::check::{AnomalyKind, check_history};
use stampede_workload::history::History;

/// Parses lines of `PROCESS TYPE OPERATIONS`, where type `fail:N` is a failed condition, and
/// `fail:N:M` also has M validated operations. Type `serial:TYPE` is an invocation that completes
/// before the next line.
fn parse_transcript(transcript: &str) -> History {
    let mut json = String::new();
    for line in transcript.lines().map(str::trim).filter(|line| !line.is_empty()) {
        let [process, mut event_type, value] = line.splitn(3, ' ').collect::<Vec<_>>()[..] else {
            panic!("malformed line {line:?}");
        };
        let mut add_event = |event_type: &str| {
            let (event_type, failed) = event_type.split_once(':').unwrap_or((event_type, "null"));
            let (failed, validated) = failed.split_once(':').unwrap_or((failed, "null"));
            json += &format!(
                r#"{{"process":{process},"type":"{event_type}","failed_operation":{failed},"validated_count":{validated},"value":[{value}]}}"#
            );
        };
        if let Some(completion_type) = event_type.strip_prefix("serial:") {
            add_event("invoke");
            event_type = completion_type;
        }
        add_event(event_type);
    }
    History::parse_json(&json).unwrap()
}

#[track_caller]
fn assert_anomalies(expected: &[AnomalyKind], transcript: &str) {
    let report = check_history(&parse_transcript(transcript));
    let kinds: Vec<_> = report.anomalies.iter().map(|anomaly| anomaly.kind).collect();
    assert_eq!(kinds, expected, "{report}");
}

#[test]
fn rejects_stale_read_and_explains_it() {
    let history = parse_transcript(
        r#"0 serial:ok ["append","cart",1]
           1 serial:ok ["r","cart",[]]
           1 serial:ok ["r","cart",[1]]"#,
    );
    let report = check_history(&history);
    assert_eq!(report.anomalies[0].kind, AnomalyKind::StaleRead);
    assert_eq!(
        report.anomalies[0].explanation,
        "T0 precedes T1, because T0 completed before T1 was invoked.\n\
         T1 precedes T0, because T1 did not observe T0's append of 1 to list \"cart\".\n\
         So no serial order exists."
    );
}

#[test]
fn accepts_read_that_misses_concurrent_write() {
    assert_anomalies(
        &[],
        r#"1 invoke ["r",1,null]
           0 serial:ok ["append",1,1]
           1 ok ["r",1,null]"#,
    );
}

#[test]
fn rejects_lost_write() {
    assert_anomalies(
        &[AnomalyKind::StaleRead],
        r#"0 invoke ["append",1,1]
           1 serial:ok ["append",1,2]
           0 ok ["append",1,1]
           2 serial:ok ["r",1,[2]]"#,
    );
}

#[test]
fn rejects_write_skew() {
    assert_anomalies(
        &[AnomalyKind::WriteSkew],
        r#"0 invoke ["r",1,null],["append",2,1]
           1 serial:ok ["r",2,[]],["append",1,1]
           0 ok ["r",1,[]],["append",2,1]"#,
    );
}

#[test]
fn rejects_aborted_read() {
    assert_anomalies(
        &[AnomalyKind::AbortedRead],
        r#"0 serial:fail ["append",1,1]
           1 serial:ok ["r",1,[1]]"#,
    );
}

#[test]
fn rejects_half_applied_transaction_even_if_its_outcome_is_unknown() {
    assert_anomalies(
        &[AnomalyKind::FracturedRead],
        r#"0 serial:info ["append",1,1],["append",2,1]
           1 serial:ok ["r",1,[1]],["r",2,[]]"#,
    );
}

#[test]
fn accepts_unknown_transaction_that_commits_late_or_never() {
    assert_anomalies(
        &[],
        r#"0 serial:info ["append",1,1]
           2 invoke ["append",1,2]
           1 serial:ok ["r",1,[]]
           1 serial:ok ["r",1,[1]]"#,
    );
}

#[test]
fn rejects_writes_against_real_time_order() {
    assert_anomalies(
        &[AnomalyKind::DependencyCycle],
        r#"0 serial:ok ["append",1,1]
           1 serial:ok ["append",1,2]
           1 serial:ok ["r",1,[2,1]]"#,
    );
}

#[test]
fn rejects_malformed_list_reads() {
    for (expected, reads) in [
        (AnomalyKind::GarbageRead, r#"["r",1,[9]]"#),
        (AnomalyKind::MisappliedWrite, r#"["r",1,[1,2,1,2]]"#),
        (AnomalyKind::MisappliedWrite, r#"["r",1,[2,1]]"#),
        (AnomalyKind::FracturedRead, r#"["r",1,[1]]"#),
        (AnomalyKind::IncompatibleOrder, r#"["r",1,[1,2]],["r",1,[3]]"#),
        (AnomalyKind::InternalInconsistency, r#"["append",1,4],["r",1,[]]"#),
        (AnomalyKind::InternalInconsistency, r#"["r",1,[4]],["append",1,4]"#),
        (AnomalyKind::AmbiguousWrite, r#"["append",1,3]"#),
    ] {
        let writes = r#"0 invoke ["append",1,1],["append",1,2]
                        1 invoke ["append",1,3]"#;
        assert_anomalies(&[expected], &format!("{writes}\n2 serial:ok {reads}"));
    }
}

#[test]
fn rejects_oversell_that_a_later_restock_hides() {
    assert_anomalies(
        &[AnomalyKind::Oversell],
        r#"0 serial:ok ["add",1,[0,1]]
           1 invoke ["add",1,[1,-1]]
           2 serial:ok ["add",1,[2,-1]]
           1 ok ["add",1,[1,-1]]
           0 serial:ok ["add",1,[3,5]]
           0 serial:ok ["count",1,[4,15]]"#,
    );
}

#[test]
fn rejects_guard_that_relies_on_aborted_restock() {
    assert_anomalies(
        &[AnomalyKind::Oversell],
        r#"0 invoke ["add",1,[0,1]]
           1 serial:ok ["guard",1,1]
           0 fail ["add",1,[0,1]]"#,
    );
}

#[test]
fn rejects_sold_out_caused_by_reservation_that_aborts() {
    let create_transcript = |reservation_outcome: &str| {
        format!(
            r#"0 serial:ok ["add",1,[0,1]]
               1 invoke ["add",1,[1,-1]]
               2 serial:fail:0 ["add",1,[2,-1]]
               1 {reservation_outcome} ["add",1,[1,-1]]"#
        )
    };
    assert_anomalies(&[AnomalyKind::FalseConditionFailure], &create_transcript("fail"));
    assert_anomalies(&[], &create_transcript("ok"));
    assert_anomalies(&[], &create_transcript("info"));
    let with_final_read = create_transcript("info") + "\n0 serial:ok [\"count\",1,[1,1]]";
    assert_anomalies(&[AnomalyKind::FalseConditionFailure], &with_final_read);
}

#[test]
fn rejects_malformed_counter_reads() {
    for (expected, reads) in [
        (AnomalyKind::StaleRead, r#"["count",1,[0,0]]"#),
        (AnomalyKind::MisappliedWrite, r#"["count",1,[10,1]]"#),
        (AnomalyKind::GarbageRead, r#"["count",1,[5,65]]"#),
        (AnomalyKind::AbortedRead, r#"["count",1,[6,9]]"#),
        (AnomalyKind::FracturedRead, r#"["count",1,[6,3]],["count",2,[0,0]]"#),
        (AnomalyKind::IncompatibleOrder, r#"["count",1,[6,3]],["count",1,[6,5]]"#),
    ] {
        let writes = r#"0 serial:ok ["add",1,[0,5]]
                        1 invoke ["add",1,[1,1]],["add",2,[0,1]]
                        2 invoke ["add",1,[2,1]]
                        3 serial:fail ["add",1,[3,1]]"#;
        assert_anomalies(&[expected], &format!("{writes}\n0 serial:ok {reads}"));
    }
}

#[test]
fn rejects_failed_insert_after_a_validated_read_of_the_absent_row() {
    let create_transcript = |exists: bool| {
        format!(
            r#"0 invoke ["exists",1,null],["insert",1,0]
               1 serial:ok ["insert",1,1]
               1 serial:ok ["delete",1,2]
               0 fail:1:2 ["exists",1,{exists}],["insert",1,0]"#
        )
    };
    assert_anomalies(&[AnomalyKind::FalseConditionFailure], &create_transcript(false));
    assert_anomalies(&[], &create_transcript(true));
}

#[test]
fn rejects_deleted_row_that_returns() {
    for (expected, line) in [
        (AnomalyKind::StaleRead, r#"ok ["exists",1,true]"#),
        (AnomalyKind::StaleRead, r#"fail:null:1 ["exists",1,true]"#),
        (AnomalyKind::FalseConditionFailure, r#"fail:0 ["insert",1,2]"#),
        (AnomalyKind::Oversell, r#"ok ["delete",1,2]"#),
    ] {
        let writes = r#"0 serial:ok ["insert",1,0]
                        0 serial:ok ["delete",1,1]"#;
        assert_anomalies(&[expected], &format!("{writes}\n0 serial:{line}"));
    }
}

#[test]
fn rejects_concurrent_inserts_of_one_row() {
    assert_anomalies(
        &[AnomalyKind::Oversell],
        r#"0 invoke ["insert",1,0]
           1 serial:ok ["insert",1,1]
           0 ok ["insert",1,0]"#,
    );
}

#[test]
fn rejects_inconsistent_reads_of_an_abort_only_if_they_were_validated() {
    let create_transcript = |validated_count: usize| {
        format!(
            r#"0 invoke ["append",1,1],["append",2,1]
               1 serial:fail:null:{validated_count} ["append",1,2],["r",1,[2]],["r",2,[1]]"#
        )
    };
    assert_anomalies(&[AnomalyKind::FracturedRead], &create_transcript(3));
    assert_anomalies(&[], &create_transcript(2));
}

#[test]
fn rejects_sold_out_that_contradicts_a_validated_read() {
    assert_anomalies(
        &[AnomalyKind::FalseConditionFailure],
        r#"0 serial:ok ["add",1,[0,1]]
           1 invoke ["add",1,[1,-1]]
           2 serial:fail:1:2 ["count",1,[1,1]],["add",1,[2,-1]]"#,
    );
}

#[test]
fn names_cause_of_parse_error() {
    for (text, expected) in [
        ("[{", "not valid JSON"),
        (r#"{"type":"ok","process":3,"value":[]}"#, "process 3 completes"),
        (r#"{"type":"invoke","process":0,"value":[["w",1,2]]}"#, r#"["w",1,2] is not a valid"#),
        (r#"{"type":"invoke","process":0,"value":[["add",1,[64,1]]]}"#, "is not a valid"),
    ] {
        let message = History::parse_json(text).unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn conditions_on_two_keys_must_have_their_results_together() {
    for (exists, expected) in [(true, &[AnomalyKind::FracturedRead][..]), (false, &[])] {
        let transcript = format!(
            r#"0 invoke ["insert","a",0],["insert","b",0]
               1 invoke ["exists","a",null],["guard","b",1]
               0 ok ["insert","a",0],["insert","b",0]
               1 fail:1:1 ["exists","a",{exists}],["guard","b",1]"#
        );
        assert_anomalies(expected, &transcript);
    }
}
