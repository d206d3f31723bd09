//! What sends each run of sectors to one gateway of a region: a balancer's settings, or DNS records.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::path::Path;

use anyhow::Result;
use quietmeter_protocol::{Relay, Sector};

use crate::{Node, NodeRole, Topology, files};

const NGINX_HTTP: &str = "nginx-http.conf";
const NGINX_SERVER: &str = "nginx-server.conf";
const ZONE: &str = "sectors.zone";
const FILES: [&str; 3] = [NGINX_HTTP, NGINX_SERVER, ZONE];

const BASE64URL: &[u8; Sector::COUNT] =
    b"ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_";

/// Fills `directory` with a directory for each region that has gateways.
pub(crate) fn write(directory: &Path, topology: &Topology) -> Result<()> {
    let mut regions = BTreeMap::<&str, Vec<&Node>>::new();
    for gateway in topology.with_role(NodeRole::Gateway) {
        regions.entry(&gateway.region).or_default().push(gateway);
    }
    for (region, gateways) in &regions {
        let directory = directory.join(region);
        files::write(&directory.join(ZONE), zone(region, gateways))?;
        // A gateway that serves TLS is meant to be reached directly.
        if gateways.iter().any(|gateway| gateway.tls.is_some()) {
            files::remove(&directory, [NGINX_HTTP, NGINX_SERVER])?;
        } else {
            let text = nginx_http(region, gateways) + &nginx_turns(topology);
            files::write(&directory.join(NGINX_HTTP), text)?;
            files::write(&directory.join(NGINX_SERVER), include_str!("nginx-server.conf"))?;
        }
    }
    let gone = files::subdirectories(directory)?.into_iter();
    let mut gone = gone.filter(|path| !regions.keys().any(|region| path.ends_with(region)));
    gone.try_for_each(|path| files::remove(&path, FILES))
}

fn zone(region: &str, gateways: &[&Node]) -> String {
    let mut text = format!(
        "; The gateway of each sector in region {region}, from `quietmeter provision`.\n\
         ; With `$INCLUDE {ZONE} {region}.example.com.` wallets use https://g{{sector}}.{region}.example.com\n"
    );
    for sector in Sector::all() {
        let address = &gateways[sector.run_among(gateways.len())].address;
        let record = match address.ip() {
            Some(IpAddr::V4(ip)) => format!("A {ip}"),
            Some(IpAddr::V6(ip)) => format!("AAAA {ip}"),
            None => format!("CNAME {}.", address.host().trim_end_matches('.')),
        };
        text += &format!("g{:02} 60 IN {record} ; port {}\n", sector.number(), address.port());
    }
    text
}

fn nginx_http(region: &str, gateways: &[&Node]) -> String {
    let (mut choices, mut sealed) = (String::new(), String::new());
    let mut upstreams = upstream("quietmeter_any", gateways, gateways);
    for (run, owner) in gateways.iter().enumerate() {
        let sectors = Sector::all().filter(|sector| sector.run_among(gateways.len()) == run);
        let sectors: Vec<_> = sectors.collect();
        for sector in &sectors {
            sealed += &format!("    {} quietmeter_to_{};\n", sector.number(), owner.name);
        }
        let letters: String =
            sectors.iter().map(|sector| BASE64URL[sector.number()] as char).collect();
        // With over 64 gateways in a region, some are only back-ups.
        if letters.is_empty() {
            continue;
        }
        let spend = format!("(?i:quietmeter) +.{{24}}[{}]", letters.replace('-', r"\-"));
        let mut others = gateways.to_vec();
        others.retain(|other| gateways.len() == 1 || other.name != owner.name);
        for (detour, way, first, back_ups) in
            [("", "to", &[*owner][..], &others[..]), ("1", "around", &others, gateways)]
        {
            let name = format!("quietmeter_{way}_{}", owner.name);
            choices += &format!("    \"~^{detour}:{spend}\" {name};\n");
            upstreams += &upstream(&name, first, back_ups);
        }
    }
    format!(
        "# The gateways of region {region}, from `quietmeter provision`. Include this in nginx's `http`\n\
         # block, and {NGINX_SERVER} in the `server` block that callers reach.\n\n\
         # The 25th character of a spend is its sector. A caller asks for a detour when that\n\
         # sector's gateway has let it down, which nginx cannot see if the gateway is frozen.\n\
         map \"$http_quietmeter_detour:$http_authorization\" $quietmeter_upstream {{\n\
         {choices}    default $quietmeter_sealed;\n}}\n\n\
         # A relay names the sector of a sealed call, and a wallet that of a free one or a resume.\n\
         map $http_quietmeter_sector $quietmeter_sealed {{\n{sealed}    default quietmeter_any;\n}}\n\n\
         # nginx drops trailers. A wallet fetches its refund ticket instead, and so pays only for an answer\n\
         # that has left its gateway. Any other caller's TE is dropped, and it gets the ticket in a header.\n\
         map $http_quietmeter_ticket $quietmeter_te {{\n    last $http_te;\n    default \"\";\n}}\n\n\
         # The spends that nginx would otherwise send a second time.\n\
         map \"$request_method:$http_authorization\" $quietmeter_once {{\n    \
         \"~^(POST|PATCH):\" 0;\n    \"~*^[^:]+:quietmeter \" 1;\n    default 0;\n}}\n{upstreams}"
    )
}

/// Gateways believe whatever their balancer says of a turn, so it must sort the senders as they would.
fn nginx_turns(topology: &Topology) -> String {
    let address_of = |relay: &Relay| {
        let url: http::Uri = relay.url.parse().ok()?;
        url.host()?.trim_matches(['[', ']']).parse::<IpAddr>().ok()
    };
    let listed = topology.listed_relays();
    let listed = listed.iter().filter_map(address_of).map(|it| it.to_string());
    let private = ["10.0.0.0/8", "172.16.0.0/12", "192.168.0.0/16", "127.0.0.1", "fc00::/7", "::1"];
    let senders: BTreeSet<_> = listed.chain(private.map(String::from)).collect();
    let senders: String = senders.iter().map(|it| format!("    {it} 1;\n")).collect();
    format!(
        "\n# Only a relay may say that a call has had its turn. Others wait for theirs at the gateway, and so\n\
         # do those of a relay that is listed by name and has a public address, unless you add that here.\n\
         geo $quietmeter_is_relay {{\n{senders}    default 0;\n}}\n\
         map $quietmeter_is_relay $quietmeter_turn {{\n    1 $http_quietmeter_turn;\n    default \"\";\n}}\n"
    )
}

/// Back-ups are never marked as failed, or one bad moment would close the region for ten seconds.
fn upstream(name: &str, first: &[&Node], back_ups: &[&Node]) -> String {
    let servers = |nodes: &[&Node], flags: &str| -> String {
        nodes.iter().map(|node| format!("    server {}{flags};\n", node.address)).collect()
    };
    format!(
        "\nupstream {name} {{\n{}{}    keepalive 128;\n    keepalive_requests 1000000;\n    \
         keepalive_timeout 60s;\n}}\n",
        servers(first, ""),
        servers(back_ups, " backup max_fails=0")
    )
}
