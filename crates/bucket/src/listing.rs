//! Rejects a reply to ListObjectsV2 that is no complete page. The library would take it for the last page.

use object_store::{
    ClientOptions,
    client::{
        HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse,
        HttpService, ReqwestConnector,
    },
};
use serde::Deserialize;

/// The root element of a reply.
#[derive(Deserialize)]
enum Document {
    #[serde(rename_all = "PascalCase")]
    ListBucketResult {
        #[serde(default)]
        is_truncated: bool,
        #[serde(default)]
        next_continuation_token: String,
    },
    #[serde(rename_all = "PascalCase")]
    Error {
        #[serde(default)]
        code: String,
    },
}

fn check_page(body: &[u8]) -> Result<(), String> {
    match quick_xml::de::from_reader(body) {
        Ok(Document::ListBucketResult {
            is_truncated: true,
            next_continuation_token,
        }) if next_continuation_token.is_empty() => {
            Err("the listing is truncated, but has no continuation token".into())
        }
        Ok(Document::ListBucketResult { .. }) => Ok(()),
        Ok(Document::Error { code }) => Err(format!("the listing has failed with {code:?}")),
        Err(error) => Err(format!("the reply is no listing: {error}")),
    }
}

#[derive(Debug)]
pub(crate) struct ListingCheckConnector;

impl HttpConnector for ListingCheckConnector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let client = ReqwestConnector::default().connect(options)?;
        Ok(HttpClient::new(ListingCheckService(client)))
    }
}

#[derive(Debug)]
struct ListingCheckService(HttpClient);

#[async_trait::async_trait]
impl HttpService for ListingCheckService {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let query = request.uri().query().unwrap_or_default();
        let is_listing = query.split('&').any(|pair| pair == "list-type=2");
        let response = self.0.execute(request).await?;
        if !is_listing || !response.status().is_success() {
            return Ok(response);
        }
        let (head, body) = response.into_parts();
        let body = body.bytes().await?;
        // The library retries an error of this kind.
        check_page(&body)
            .map_err(|cause| HttpError::new_boxed(HttpErrorKind::Interrupted, cause.into()))?;
        Ok(HttpResponse::from_parts(head, body.into()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_complete_page_is_accepted() {
        let wrap = |content: &str| {
            format!(
                "<?xml version=\"1.0\"?>\n<ListBucketResult xmlns=\"x\">{content}</ListBucketResult>"
            )
        };
        let (truncated, item) = (
            "<IsTruncated>true</IsTruncated>",
            "<Contents><Key>a</Key></Contents>",
        );
        let token = "<NextContinuationToken>a</NextContinuationToken>";
        for (body, expected) in [
            (wrap(""), true),
            (wrap(&format!("{item}<Name>b</Name>{item}")), true),
            (wrap(&format!("{truncated}{item}{token}")), true),
            (wrap(&format!("{truncated}{item}")), false),
            (wrap(&format!("{truncated}<NextContinuationToken/>")), false),
            (format!("<ListBucketResult>{item}"), false),
            ("<Error><Code>InternalError</Code></Error>".into(), false),
            ("<html><body>Sign in</body></html>".into(), false),
            (String::new(), false),
        ] {
            assert_eq!(check_page(body.as_bytes()).is_ok(), expected, "{body}");
        }
    }
}
