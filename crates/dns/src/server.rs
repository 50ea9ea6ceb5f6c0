//! Answers DNS queries and serves the same choice of edges as JSON.

use std::{
    net::{IpAddr, SocketAddr},
    sync::Arc,
};

use anyhow::{Context, ensure};
use arc_swap::ArcSwap;
use axum::{
    Json, Router,
    extract::{Query, State},
    routing::get,
};
use hickory_server::{
    net::runtime::Time,
    proto::{
        op::{Edns, Header, HeaderCounts, Metadata, OpCode, ResponseCode},
        rr::{
            DNSClass, Record, RecordType,
            rdata::opt::{ClientSubnet, EdnsCode, EdnsOption},
        },
    },
    server::{Request, RequestHandler, ResponseHandler, ResponseInfo},
    zone_handler::MessageResponseBuilder,
};
use serde::{Deserialize, Serialize};
use splitkey_link::{Credentials, Endpoint, Listeners, cluster_follower::ClusterFollower, rpc};

use crate::{
    DnsConfig,
    location::Locator,
    monitor::Monitor,
    probe::Prober,
    selection::{Candidate, EdgeTable},
    tcp::serve_tcp,
    udp::UdpListener,
    zone::{Answer, Zone},
};

/// The largest UDP payload that avoids fragmentation on an IPv6 path with the minimum MTU.
const MAX_UDP_PAYLOAD: u16 = 1232;

#[derive(Clone)]
pub struct DnsServer(Arc<SteeringState>);

pub(crate) struct SteeringState {
    pub settings: ArcSwap<Settings>,
    pub table: ArcSwap<EdgeTable>,
    pub cluster: Arc<ClusterFollower>,
    /// The cluster's members, which the configuration need not list in full.
    pub members: parking_lot::Mutex<Vec<Endpoint>>,
}

/// What a reload replaces.
pub(crate) struct Settings {
    pub origins: Vec<Endpoint>,
    pub prober: Prober,
    zones: Vec<Zone>,
    locator: Locator,
}

impl Settings {
    fn load(config: &DnsConfig) -> anyhow::Result<Arc<Self>> {
        ensure!(
            !config.origins.is_empty(),
            "key `origins`: expected at least one origin"
        );
        Ok(Arc::new(Self {
            origins: config.origins.clone(),
            zones: Zone::create_all(&config.zone)?,
            prober: Prober::new(&config.health, &config.zone.hostnames[0])?,
            locator: Locator::load(&config.location)?,
        }))
    }
}

impl DnsServer {
    /// Loads what [`Self::start`] would.
    pub fn check_config(config: &DnsConfig) -> anyhow::Result<()> {
        Settings::load(config).map(drop)
    }

    /// Starts to probe and to answer on the current tokio runtime.
    pub fn start(config: &DnsConfig, credentials: Credentials) -> anyhow::Result<Self> {
        let handler = Self(Arc::new(SteeringState {
            settings: ArcSwap::new(Settings::load(config)?),
            table: ArcSwap::default(),
            cluster: ClusterFollower::open(
                config.get_cluster_record_paths(),
                &credentials,
                config.origins.clone(),
                true,
            ),
            members: Default::default(),
        }));
        for address in &config.listen_addresses {
            handler.listen(*address).context("key `listen_addresses`")?;
        }
        splitkey_link::spawn_supervised(Monitor::run(
            handler.0.clone(),
            rpc::Client::new(credentials),
        ));
        Ok(handler)
    }

    fn listen(&self, address: SocketAddr) -> anyhow::Result<()> {
        let listener = Listeners::default().bind(address)?;
        splitkey_link::spawn_supervised(serve_tcp(listener, self.clone()));
        let udp_listener =
            UdpListener::bind(address).with_context(|| format!("cannot listen on {address}"))?;
        splitkey_link::spawn_supervised(udp_listener.serve(self.clone()));
        Ok(())
    }

    /// Applies everything but the listen addresses. On an error nothing changes.
    pub fn reload(&self, config: &DnsConfig) -> anyhow::Result<()> {
        self.0.settings.store(Settings::load(config)?);
        self.0.cluster.set_configured_origins(&config.origins);
        Ok(())
    }

    pub fn list_members(&self) -> Vec<Endpoint> {
        self.0.members.lock().clone()
    }

    /// Returns whether answers hold addresses.
    pub fn is_ready(&self) -> bool {
        !self.0.table.load().is_empty()
    }

    /// Serves `/edges.json`.
    pub fn router(&self) -> Router {
        Router::new()
            .route("/edges.json", get(list_edges))
            .with_state(self.clone())
    }

    fn select_addresses(&self, client: IpAddr, is_ipv6: bool) -> Vec<IpAddr> {
        let locator = &self.0.settings.load().locator;
        let location = locator.locate_client(client);
        self.0.table.load().select_addresses(is_ipv6, |region| {
            locator.compute_distance(&location, region)
        })
    }

    /// Returns the zone's SOA record, and the answer.
    fn resolve_query(
        &self,
        request: &Request,
        client: IpAddr,
    ) -> Result<(Record, Answer), ResponseCode> {
        if request.metadata.op_code != OpCode::Query {
            return Err(ResponseCode::NotImp);
        }
        if request.edns.as_ref().is_some_and(|edns| edns.version() > 0) {
            return Err(ResponseCode::BADVERS);
        }
        let query = request
            .request_info()
            .map_err(|_| ResponseCode::FormErr)?
            .query
            .original();
        let (name, record_type) = (query.name(), query.query_type());
        let settings = self.0.settings.load();
        let zone = settings
            .zones
            .iter()
            .find(|zone| zone.soa.name.zone_of(name));
        let zone = zone
            .filter(|_| query.query_class() == DNSClass::IN && record_type != RecordType::AXFR)
            .ok_or(ResponseCode::Refused)?;
        if *name != zone.soa.name || !record_type.is_ip_addr() {
            return Ok((zone.soa.clone(), zone.find_answer(name, record_type)));
        }
        // A resolver would cache an empty answer. After SERVFAIL it asks the next name server.
        if !self.is_ready() || record_type == RecordType::A && self.0.table.load().is_ipv4_failing()
        {
            return Err(ResponseCode::ServFail);
        }
        let addresses = self
            .select_addresses(client, record_type == RecordType::AAAA)
            .into_iter();
        let records =
            addresses.map(|address| Record::from_rdata(name.clone(), zone.soa.ttl, address.into()));
        Ok((zone.soa.clone(), Answer::Records(records.collect())))
    }
}

#[async_trait::async_trait]
impl RequestHandler for DnsServer {
    async fn handle_request<R: ResponseHandler, T: Time>(
        &self,
        request: &Request,
        mut responder: R,
    ) -> ResponseInfo {
        let subnet =
            request
                .edns
                .as_ref()
                .and_then(|edns| match edns.option(EdnsCode::Subnet)? {
                    EdnsOption::Subnet(subnet) => Some(subnet),
                    _ => None,
                });
        let client = subnet
            .filter(|subnet| subnet.source_prefix() > 0)
            .map_or(request.src().ip(), |subnet| subnet.addr());

        let mut metadata = Metadata::response_from_request(&request.metadata);
        let result = self.resolve_query(request, client);
        metadata.authoritative = result.is_ok();
        let (mut answers, mut authorities, mut additionals) = (Vec::new(), Vec::new(), Vec::new());
        let mut depends_on_client = false;
        match result {
            Ok((soa, Answer::Records(records))) if records.is_empty() => authorities.push(soa),
            Ok((soa, Answer::Records(records))) => {
                depends_on_client =
                    records[0].name == soa.name && records[0].record_type().is_ip_addr();
                answers = records;
            }
            Ok((_, Answer::Referral { name_servers, glue })) => {
                metadata.authoritative = false;
                (authorities, additionals) = (name_servers, glue);
            }
            Ok((soa, Answer::NoSuchName)) => {
                metadata.response_code = ResponseCode::NXDomain;
                authorities.push(soa);
            }
            Err(code) => metadata.response_code = code,
        }

        let mut edns = Edns::new();
        edns.set_max_payload(request.max_payload().min(MAX_UDP_PAYLOAD));
        edns.set_dnssec_ok(
            request
                .edns
                .as_ref()
                .is_some_and(|edns| edns.flags().dnssec_ok),
        );
        if let Some(subnet) = subnet {
            // With scope 0, a resolver caches the answer for all clients (RFC 7871, section 7.4).
            let scope = if depends_on_client {
                subnet.source_prefix()
            } else {
                0
            };
            let subnet = ClientSubnet::new(subnet.addr(), subnet.source_prefix(), scope);
            edns.options_mut().insert(EdnsOption::Subnet(subnet));
        }
        let builder =
            MessageResponseBuilder::new(&request.queries, request.edns.as_ref().map(|_| &edns));
        let result = responder
            .send_response(builder.build(metadata, &answers, &authorities, [], &additionals))
            .await;
        result.unwrap_or_else(|_| {
            Header {
                metadata,
                counts: HeaderCounts::default(),
            }
            .into()
        })
    }
}

#[derive(Deserialize)]
struct EdgeListQuery {
    client: Option<IpAddr>,
}

#[derive(Serialize)]
struct EdgeList {
    /// What DNS would answer the client named in the query.
    #[serde(skip_serializing_if = "Option::is_none")]
    answer: Option<Vec<IpAddr>>,
    edges: Vec<Candidate>,
}

async fn list_edges(
    State(server): State<DnsServer>,
    Query(query): Query<EdgeListQuery>,
) -> Json<EdgeList> {
    Json(EdgeList {
        answer: query.client.map(|client| {
            [false, true]
                .map(|is_ipv6| server.select_addresses(client, is_ipv6))
                .concat()
        }),
        edges: server.0.table.load().candidates.clone(),
    })
}
