//! Applies the site's rules for clients to a request whose response has been selected.

use std::sync::Arc;

use http::StatusCode;
use splitkey_admin_api::rules::{Action, Rule, Rules};
use splitkey_catalog::state::CatalogState;
use splitkey_http::{Body, Request, Response};

use super::{Context, Established};
use crate::{
    metrics::METRICS,
    traffic::{Allowance, Excess, LimitedClient},
};

/// A worker's copy of the catalog's rules.
#[derive(Default)]
pub(crate) struct RuleCache {
    text: Arc<str>,
    rules: Rules,
}

impl RuleCache {
    #[inline]
    fn update_rules(&mut self, state: &CatalogState) {
        if !Arc::ptr_eq(&self.text, state.get_client_rules()) {
            self.text = state.get_client_rules().clone();
            match Rules::parse(&self.text) {
                Ok(rules) => self.rules = rules,
                Err(error) => {
                    tracing::error!("this release cannot parse the site's new rules: {error:#}")
                }
            }
        }
    }
}

impl Established {
    /// Replaces `response` if a rule refuses it. Also sets the allowances that the next response counts
    /// against.
    #[inline]
    pub(super) fn apply_rules(
        &mut self,
        request: &Request,
        response: &mut Response,
        state: &CatalogState,
        context: &mut Context,
    ) {
        context.environment.rule_cache.update_rules(state);
        let (environment, content) = (&*context.environment, &mut self.outcomes.next_content);
        let user_agent = request.user_agent.unwrap_or_default();
        let rules = (environment.rule_cache.rules).find_rules(
            self.client_address,
            user_agent,
            &content.path,
            &response.symlink_steps,
        );
        // A refused probe would take its edge out of DNS.
        if rules.is_empty()
            || (request.probe_token).is_some_and(|token| environment.evidence.is_probe_token(token))
        {
            return;
        }
        if let Some(rule) = rules.iter().find(|rule| rule.action == Action::Deny) {
            let reason = "The site denies this request.";
            *response = create_refusal(rule, StatusCode::FORBIDDEN, "denied", reason);
            return;
        }
        let body_length = match &response.body {
            Body::None | Body::Text(_) => return,
            _ if request.method == "HEAD" => return,
            Body::Listing(_) => None,
            body @ Body::Blob(..) => Some(body.get_length()),
        };
        let (usage, mut allowances) = (&environment.client_controls.usage, Vec::new());
        for rule in rules {
            let Action::Limit(limit) = rule.action else {
                continue;
            };
            let client = LimitedClient {
                rule: &rule.name,
                limit,
                edge: &context.peer.identity.name,
                address: self.client_address,
            };
            match Allowance::new(usage, client, body_length, context.now) {
                Ok(allowance) => allowances.push(allowance),
                Err(excess) => {
                    *response = create_excess_refusal(rule, excess);
                    return;
                }
            }
        }
        content.allowances = allowances.into();
    }
}

fn create_excess_refusal(rule: &Rule, excess: Excess) -> Response {
    match excess {
        // After a 429, clients would wait for `Retry-After`, which can be a day away.
        Excess::Quota => {
            let reason = "The daily quota is used up until 00:00 UTC.";
            create_refusal(rule, StatusCode::FORBIDDEN, "quota", reason)
        }
        Excess::Rate { retry_seconds } => {
            let reason = "Too many downloads share this client's rate limit.";
            let mut response = create_refusal(rule, StatusCode::TOO_MANY_REQUESTS, "rate", reason);
            response.add_field("Retry-After", &[retry_seconds.to_string().as_bytes()]);
            response
        }
    }
}

/// The body has `reason`, and then the rule's message.
fn create_refusal(rule: &Rule, status: StatusCode, cause: &str, reason: &str) -> Response {
    (METRICS
        .rule_refusals
        .with_label_values(&[&*rule.name, cause]))
    .inc();
    let lines = std::iter::once(reason).chain(rule.message.as_deref());
    Response::with_message(status, &Vec::from_iter(lines).join("\n"))
}
