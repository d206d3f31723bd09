//! Which topologies get homes unasked.

use super::*;

/// With a store node in each of those `regions`, and the sample's other nodes.
fn topology(regions: &str, trip: Option<&str>, is_one_machine: bool, more: &str) -> Topology {
    let mut text = sample().split("[[round_trips]]").next().unwrap().to_owned();
    for (n, region) in regions.split(' ').enumerate() {
        let host = if is_one_machine { "127.0.0.1".into() } else { format!("s{n}.internal") };
        text += &format!("[[nodes]]\nname = 's{n}'\nrole = 'store'\nregion = '{region}'\n");
        text += &format!("address = '{host}:700{n}'\nadmin = '{host}:800{n}'\n");
    }
    if let Some(time) = trip {
        text += &format!("[[round_trips]]\nbetween = ['east', 'west']\ntime = '{time}'\n");
    }
    let directory = directory(&(text + more));
    let mut topology = Topology::read(&Cluster::topology_path(directory.path())).unwrap();
    topology.nodes.retain(|node| !node.name.starts_with("store-"));
    topology
}

#[test]
fn homes_are_on_where_regions_are_far_apart_and_one_can_hold_a_home() {
    let large = "east east east central west";
    for (regions, trip, is_one_machine, more, is_on) in [
        (large, None, false, "", true),
        (large, Some("60ms"), true, "", true),
        (large, None, true, "", false),
        (large, Some("2ms"), false, "", false),
        ("east east central central west west", None, false, "", false),
        ("east east east west west west", None, false, "", false),
        (large, None, false, "[store]\nhomes = false", false),
        (large, None, true, "[store]\nhomes = true", true),
    ] {
        let topology = topology(regions, trip, is_one_machine, more);
        let policy = topology.home_policy(topology.suits_homes());
        assert_eq!(policy.is_on, is_on, "{regions}, {trip:?}, {is_one_machine}, {more}");
    }
}
