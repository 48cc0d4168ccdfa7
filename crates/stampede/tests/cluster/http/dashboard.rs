//! The dashboard in Chromium, driven through WebDriver.

use std::process::Stdio;

use rustix::process::{Pid, Signal, geteuid, kill_process_group};
use serde_json::{Value, json};
use stampede_protocol::handshake::AccessLevel;
use tempfile::TempDir;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};

use super::HttpClient;
use crate::harness::{TestCluster, create_increment, wait_until};

const MARKUP_KEY: &str = "<img src=x onerror=\"document.title='injected'\"></td><b>&amp;";

struct Browser {
    driver: Child,
    http: HttpClient,
    session: String,
    _directory: TempDir,
}

impl Browser {
    async fn start() -> Self {
        let directory = tempfile::tempdir().unwrap();
        let mut command = Command::new("chromedriver");
        command.arg("--port=0").env("TMPDIR", directory.path()).process_group(0);
        let mut driver = command.stdout(Stdio::piped()).spawn().expect("chromedriver is on PATH");
        let mut lines = BufReader::new(driver.stdout.as_mut().unwrap()).lines();
        let port = loop {
            let line = lines.next_line().await.unwrap().expect("chromedriver prints its port");
            if let Some((_, port)) = line.split_once("successfully on port ") {
                break port.trim_end_matches('.').to_owned();
            }
        };
        let http = HttpClient::new(&format!("127.0.0.1:{port}"));
        let mut browser = Self { driver, http, session: String::new(), _directory: directory };
        let mut arguments = vec!["--headless", "--disable-gpu", "--disable-dev-shm-usage"];
        arguments.extend(["--disable-background-networking", "--disable-component-update"]);
        arguments.extend(geteuid().is_root().then_some("--no-sandbox"));
        let options =
            json!({"acceptInsecureCerts": true, "goog:chromeOptions": {"args": arguments}});
        let session =
            browser.send_command("", json!({"capabilities": {"alwaysMatch": options}})).await;
        browser.session = format!("/{}", session["sessionId"].as_str().unwrap());
        browser
    }

    async fn send_command(&self, path: &str, body: Value) -> Value {
        let (status, mut body) =
            self.http.post(&format!("/session{}{path}", self.session), body).await;
        assert_eq!(status, 200, "{body}");
        body["value"].take()
    }

    async fn evaluate_script(&self, expression: &str) -> Value {
        let script = format!("return {expression}");
        self.send_command("/execute/sync", json!({"script": script, "args": []})).await
    }

    async fn wait_for_text(&self, id: &str, expected: &str) {
        let expression = format!("document.getElementById('{id}').innerText");
        wait_until(&format!("#{id} shows {expected:?}"), async || {
            self.evaluate_script(&expression).await.as_str().unwrap().contains(expected)
        })
        .await;
    }

    async fn type_text(&self, selector: &str, text: &str) {
        let element = self
            .send_command("/element", json!({"using": "css selector", "value": selector}))
            .await;
        let id = element.as_object().unwrap().values().next().unwrap().as_str().unwrap();
        self.send_command(&format!("/element/{id}/value"), json!({"text": text})).await;
    }
}

impl Drop for Browser {
    fn drop(&mut self) {
        if let Some(group) = self.driver.id().and_then(|id| Pid::from_raw(id as i32)) {
            _ = kill_process_group(group, Signal::KILL);
        }
    }
}

#[tokio::test]
#[ignore = "requires chromium and chromedriver"]
async fn dashboard_shows_markup_as_text_and_reports_a_failover() {
    let mut cluster = TestCluster::start_with(|options| options.has_tls = true).await;
    let client = cluster.connect().await;
    tokio::spawn(async move {
        loop {
            _ = client.execute(&create_increment(MARKUP_KEY)).await;
        }
    });
    let browser = Browser::start().await;
    let url = format!("https://{}/", cluster.get_servers()[0].http_address);
    browser.send_command("/url", json!({"url": url})).await;
    browser.wait_for_text("error", "Bearer").await;
    let token = &cluster.get_credentials().unwrap().get_token(AccessLevel::ReadOnly);
    browser.type_text("#token", &format!("\u{201c}{token}\u{201d}\n")).await;
    browser.send_command("/refresh", json!({})).await;
    browser.wait_for_text("error", "curly quote").await;
    browser.type_text("#token", &format!("{token}\n")).await;

    browser.wait_for_text("partition-count", "16 / 16").await;
    browser.wait_for_text("latency", " ms").await;
    browser.wait_for_text("hot-rows", MARKUP_KEY).await;
    assert_eq!(
        browser.evaluate_script("document.querySelectorAll('#hot-rows td *').length").await,
        0
    );
    assert_eq!(browser.evaluate_script("document.title").await, "Stampede");
    let resources = "performance.getEntriesByType('resource').map((entry) => entry.name)";
    let resources = browser.evaluate_script(resources).await;
    assert!(
        resources.as_array().unwrap().iter().all(|name| name.as_str().unwrap().starts_with(&url))
    );

    browser.wait_for_text("probe-latency", "0 of 16 failed").await;
    let select_row = "getSelection().selectAllChildren(document.querySelector('#servers span'))";
    browser
        .evaluate_script(&format!(
            "document.querySelector('#servers button').focus(), {select_row}"
        ))
        .await;
    cluster.kill_server(2);
    let id = cluster.get_servers()[2].id;
    browser.wait_for_text("events", &format!("Server {id} is down")).await;
    browser.wait_for_text("events", &format!("moved from server {id}")).await;
    browser.wait_for_text("events", "failed over to server").await;
    browser.wait_for_text("health", "degraded").await;
    browser.wait_for_text("problems", &format!("Start or replace server {id}")).await;
    let state =
        browser.evaluate_script("`${document.activeElement.tagName} ${getSelection()}`").await;
    assert!(state.as_str().unwrap().starts_with("BUTTON Server "), "{state}");
    cluster.restart_and_wait(2).await;
    browser.wait_for_text("events", "three current copies again").await;
    let samples = "[[1], [2], [], [3]].map((values) => ({ values }))";
    let script = format!(
        "import('./assets/charts.js').then((charts) => charts.splitSeries({samples}, 0).length)"
    );
    assert_eq!(browser.evaluate_script(&script).await, 2);
    let script = "((open) => (window.open = () => (window.tab = open())))(window.open), document.querySelector('a[href=metrics]').click()";
    browser.evaluate_script(script).await;
    let script = "tab.document.body?.innerText.includes('stampede_')";
    wait_until("the new tab shows the metrics", async || {
        browser.evaluate_script(script).await == true
    })
    .await;
    browser.evaluate_script("tab.close()").await;
    cluster.pause_server(0);
    browser.wait_for_text("health", "outdated").await;
    cluster.kill_server(0);
    browser.wait_for_text("health", "disconnected; the figures are from").await;
}

#[tokio::test]
#[ignore = "requires chromium and chromedriver"]
async fn dashboard_without_a_planner_detects_a_frozen_server() {
    let mut cluster = TestCluster::start().await;
    [1, 2].into_iter().for_each(|index| cluster.kill_server(index));
    let browser = Browser::start().await;
    let url = format!("http://{}/", cluster.get_servers()[0].http_address);
    browser.send_command("/url", json!({"url": url})).await;
    // Timers above the documented 2 s never fire, so the test needs no limit on real time.
    let script = "(() => {
        const [startTimer, createSignal] = [setTimeout, AbortSignal.timeout.bind(AbortSignal)];
        const extendDelay = (delayMs) => (delayMs > 2000 ? 1e9 : delayMs);
        window.setTimeout = (callback, delayMs) => startTimer(callback, extendDelay(delayMs));
        AbortSignal.timeout = (delayMs) => {
            window.hasExtendedTimeout ||= delayMs > 2000;
            return createSignal(extendDelay(delayMs));
        };
    })()";
    browser.evaluate_script(script).await;
    let has_polled = async || browser.evaluate_script("window.hasExtendedTimeout").await == true;
    wait_until("the page has sent its next request", has_polled).await;
    browser.wait_for_text("health", "unavailable").await;
    cluster.pause_server(0);
    browser.wait_for_text("health", "outdated").await;
}
