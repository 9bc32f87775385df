//! Prometheus metrics.

use prometheus_client::{
    encoding::text::encode,
    metrics::{
        counter::Counter,
        family::Family,
        gauge::Gauge,
        histogram::{Histogram, exponential_buckets},
    },
    registry::{Metric, Registry},
};

type Counters = Family<[(&'static str, String); 1], Counter>;

pub struct Metrics {
    pub responses: Family<[(&'static str, u16); 1], Counter>,
    pub outcomes: Counters,
    pub outcome_seconds: Histogram,
    pub pending_payments: Gauge,
    pub connections: Gauge,
    pub ready_nodes: Gauge,
    pub final_height: Gauge,
    pub webhook_height: Gauge,
    pub webhook_deliveries: Counter,
    pub webhook_failures: Counter,
    registry: Registry,
}

fn register_metric<M: Metric + Clone>(registry: &mut Registry, name: &str, help: &str, metric: M) -> M {
    registry.register(name, help, metric.clone());
    metric
}

impl Metrics {
    pub fn new() -> Self {
        let mut registry = Registry::with_prefix("nilvara_gateway");
        macro_rules! register {
            ($($name:ident: $help:literal $(= $metric:expr)?,)*) => {
                Self {
                    $($name: register_metric(&mut registry, stringify!($name), $help, register!(@create $($metric)?)),)*
                    registry,
                }
            };
            (@create) => { Default::default() };
            (@create $metric:expr) => { $metric };
        }
        register! {
            responses: "HTTP responses, by status code",
            outcomes: "Outcomes of the attempts that this gateway has signed, by status",
            outcome_seconds: "The time from the request to such an outcome" = Histogram::new(exponential_buckets(0.125, 2.0, 11)),
            pending_payments: "Payments and cancellations that this gateway is working on",
            connections: "Open connections of clients",
            ready_nodes: "Reachable nodes whose finality advances",
            final_height: "The highest final height of the reachable nodes",
            webhook_height: "The height up to which the webhook receiver has acknowledged all events",
            webhook_deliveries: "Acknowledged webhook messages",
            webhook_failures: "Failures to read events, to deliver a message or to store the cursor",
        }
    }

    pub fn encode_text(&self) -> String {
        let mut text = String::new();
        encode(&mut text, &self.registry).expect("writing to a string cannot fail");
        text
    }
}
