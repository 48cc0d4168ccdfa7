//! Floods of requests whose responses are far larger than they are.

use std::time::Duration;

use stampede_client::Target;
use stampede_client::machine::Reply;
use stampede_protocol::admin::PlannerRequest;
use stampede_protocol::client::RequestBody;
use stampede_protocol::id::{PartitionId, ServerId};
use stampede_sim::{Body, Node, Options, Verdict};

use crate::support::*;

#[test]
fn flood_of_metadata_requests_does_not_delay_those_of_another_client() {
    const REQUEST_COUNT: usize = 5000;
    for (target, body) in [
        (Target::Server(ServerId(1)), RequestBody::GetRouting),
        (Target::Primary(PartitionId::SYSTEM), RequestBody::Planner(PlannerRequest::GetSnapshot)),
    ] {
        let mut simulation = create_cluster(Options::new(1, 3));
        let other_client = simulation.add_client(&[ServerId(1)]);
        let start_call = |simulation: &mut stampede_sim::Simulation, client_index| {
            simulation.start_request(client_index, |machine, token| {
                machine.call(target, &body, None, token)
            })
        };
        let ticket = start_call(&mut simulation, other_client);
        simulation.wait_for_reply(ticket);
        let flood = Vec::from_iter((0..REQUEST_COUNT).map(|_| start_call(&mut simulation, 0)));
        simulation.run_for(Duration::from_millis(10));
        let ticket = start_call(&mut simulation, other_client);
        assert!(matches!(simulation.wait_for_reply(ticket), Reply::Call(Ok(_))));
        let answered_count = flood.iter().filter(|&&ticket| simulation.has_reply(ticket)).count();
        assert!(answered_count < REQUEST_COUNT / 2, "{answered_count} requests were not paced");
        for ticket in flood {
            assert!(matches!(simulation.wait_for_reply(ticket), Reply::Call(Ok(_))));
        }
        simulation.audit();
    }
}

#[test]
fn new_client_asks_distant_seeds_for_the_routing_table_once() {
    let mut simulation = create_cluster(Options::new(1, 3));
    let (servers, client) =
        (simulation.list_servers(), Node::Client(simulation.get_options().client_count));
    for &server in &servers {
        simulation.delay_link(client, server, to_millis(60));
    }
    let request_count = intercept(&mut simulation, Verdict::Deliver, move |message| {
        message.source == client
            && matches!(&message.body, Body::Request(request) if matches!(request.body, RequestBody::GetRouting))
    });
    let client_index = simulation.add_client(&servers);
    simulation.execute(client_index, &create_transfer(&simulation)).unwrap();
    assert_eq!(request_count.get(), 1);
}
