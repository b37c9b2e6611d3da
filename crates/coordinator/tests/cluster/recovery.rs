//! Crashes, lost and old disks, and membership changes. Every confirmed write must survive them.

use std::fs;

use shardfold_core::protocol::control::{Request, Response};

use crate::support::{Cluster, wait_until};

fn wait_for_warning(cluster: &Cluster, text: &str) {
    wait_until(text, || cluster.get_status().warnings, |warnings| warnings.iter().any(|line| line.contains(text)));
}

#[test]
fn survives_a_restart_of_the_whole_cluster() {
    for count in [1, 2, 3] {
        let mut cluster = Cluster::start(count);
        cluster.add_sites(5);
        (0..count).for_each(|index| cluster.stop_node(index));
        (0..count).for_each(|index| cluster.start_node(index));
        cluster.assert_nothing_lost();
    }
}

#[test]
fn survives_the_loss_of_each_leader() {
    let mut cluster = Cluster::start(3);
    for _ in 0..3 {
        let leader = cluster.wait_until_voting(3);
        cluster.stop_node(leader);
        cluster.assert_nothing_lost();
        cluster.start_node(leader);
    }
}

#[test]
fn replaces_every_disk_in_turn() {
    let mut cluster = Cluster::start(3);
    for index in 0..3 {
        cluster.add_sites(3);
        cluster.wipe_disk(index);
        cluster.wait_until_voting(2);
        cluster.start_node(index);
        cluster.wait_until_voting(3);
    }
    (0..3).for_each(|index| cluster.stop_node(index));
    (0..3).for_each(|index| cluster.start_node(index));
    cluster.assert_nothing_lost();
}

#[test]
fn replaces_a_corrupt_disk_during_a_restart_of_the_whole_cluster() {
    let mut cluster = Cluster::start(3);
    cluster.add_sites(3);
    (0..3).for_each(|index| cluster.stop_node(index));
    fs::write(cluster.get_raft_directory(0).join("log.redb"), [7; 10_000]).unwrap();
    (0..3).for_each(|index| cluster.start_node(index));
    cluster.wait_until_voting(3);
    cluster.stop_node(1);
    cluster.assert_nothing_lost();
}

#[test]
fn forms_no_cluster_from_empty_disks() {
    for count in [1, 3] {
        let mut cluster = Cluster::start(count);
        (0..count).for_each(|index| cluster.wipe_disk(index));
        (0..count).for_each(|index| cluster.start_node(index));
        cluster.assert_unavailable();
        wait_for_warning(&cluster, "empty disk");
    }
}

/// The write is on coordinators 0 and 1 only. Once 1 forgets it, plain Raft would let 1 and 2 elect a leader without it.
#[test]
fn keeps_a_write_that_an_old_disk_forgot() {
    let mut cluster = Cluster::start(3);
    let backup = cluster.back_up_disk(1);
    cluster.stop_node(2);
    cluster.add_sites(1);
    cluster.stop_node(0);
    cluster.restore_disk(1, &backup);
    cluster.start_node(1);
    cluster.start_node_with(2, true);
    cluster.assert_unavailable();
    wait_for_warning(&cluster, "--trust-disk");

    cluster.start_node(0);
    cluster.assert_nothing_lost();
}

#[test]
fn catches_up_an_old_disk_under_a_running_leader() {
    let mut cluster = Cluster::start(3);
    let follower = (cluster.wait_until_voting(3) + 1) % 3;
    let backup = cluster.back_up_disk(follower);
    cluster.add_sites(10);
    let leader = cluster.wait_until_voting(3);
    cluster.restore_disk(follower, &backup);
    cluster.wait_until_voting(2);
    cluster.start_node(follower);
    cluster.wait_until_voting(3);
    cluster.stop_node(if leader == follower { (leader + 1) % 3 } else { leader });
    cluster.assert_nothing_lost();
}

#[test]
fn discards_a_disk_that_was_replaced_earlier() {
    let mut cluster = Cluster::start(3);
    let backup = cluster.back_up_disk(0);
    cluster.wipe_disk(0);
    cluster.wait_until_voting(2);
    cluster.start_node(0);
    cluster.wait_until_voting(3);
    cluster.add_sites(1);

    cluster.restore_disk(0, &backup);
    cluster.wait_until_voting(2);
    cluster.start_node(0);
    cluster.wait_until_voting(3);
    assert!(cluster.get_raft_directory(0).with_extension("discarded").exists());
    cluster.stop_node(1);
    cluster.assert_nothing_lost();
}

#[test]
fn restarts_without_one_of_three_only_on_the_override() {
    let mut cluster = Cluster::start(3);
    cluster.add_sites(1);
    cluster.stop_node(2);
    cluster.stop_node(1);
    cluster.start_node(1);
    cluster.assert_unavailable();
    wait_for_warning(&cluster, "--trust-disk");

    cluster.stop_node(1);
    cluster.start_node_with(1, true);
    cluster.assert_nothing_lost();
}

#[test]
fn restarts_without_one_of_five() {
    let mut cluster = Cluster::start(5);
    cluster.add_sites(1);
    let lost = cluster.wait_until_voting(5);
    let remaining = || (0..5).filter(|index| *index != lost);
    (0..5).for_each(|index| cluster.stop_node(index));
    remaining().for_each(|index| cluster.start_node(index));
    cluster.assert_nothing_lost();

    let leader = cluster.wait_until_voting(4);
    let follower = remaining().find(|index| *index != leader).unwrap();
    cluster.stop_node(follower);
    cluster.wait_until_voting(3);
    cluster.start_node(follower);
    cluster.wait_until_voting(4);
    cluster.start_node(lost);
    cluster.wait_until_voting(5);
    cluster.assert_nothing_lost();
}

#[test]
fn grows_from_one_coordinator_and_removes_the_leader() {
    let mut cluster = Cluster::start(1);
    cluster.add_sites(2);
    for index in 1..3 {
        let spec = cluster.configure_node();
        assert_eq!(cluster.call_as_operator(&Request::AddNode(spec)), Response::Done);
        cluster.start_node(index);
    }
    for count in [3, 2] {
        let leader = cluster.wait_until_voting(count);
        let node = format!("coordinator-{leader}");
        let request = Request::RemoveNode { node: node.clone(), force: false };
        assert_eq!(cluster.call_as_operator(&request), Response::Done);
        wait_until("a new leader", || cluster.get_status().leader, |name| name.as_ref().is_some_and(|n| *n != node));
        cluster.stop_node(leader);
        cluster.assert_nothing_lost();
    }
}

#[test]
fn purges_the_log_and_sends_a_snapshot_to_a_lagging_follower() {
    let mut cluster = Cluster::start(3);
    let snapshot_path = cluster.get_raft_directory(2).join("snapshot");
    let first_snapshot = fs::read(&snapshot_path).unwrap();
    cluster.stop_node(2);
    cluster.add_sites(6000);
    cluster.start_node(2);
    cluster.wait_until_voting(3);
    cluster.stop_node(0);
    cluster.assert_nothing_lost();
    assert_ne!(fs::read(&snapshot_path).unwrap(), first_snapshot);

    cluster.stop_node(1);
    let database = redb::Database::open(cluster.get_raft_directory(1).join("log.redb")).unwrap();
    let table = redb::TableDefinition::<u64, &[u8]>::new("log");
    let transaction = redb::ReadableDatabase::begin_read(&database).unwrap();
    let entry_count = redb::ReadableTableMetadata::len(&transaction.open_table(table).unwrap()).unwrap();
    assert!(entry_count < 3000, "entry_count={entry_count}");
}
