//! The dashboard in Chromium, driven through WebDriver.

use std::process::Stdio;
use std::time::Duration;

use rustix::process::{Pid, Signal, geteuid, kill_process_group};
use serde_json::{Value, json};
use stampede_client::ErrorCode;
use stampede_protocol::handshake::AccessLevel;
use tempfile::TempDir;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};

use super::HttpClient;
use crate::harness::{TestCluster, create_increment, run_on_cluster, wait_until};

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

    /// Opens the dashboard of a cluster without TLS, and waits for its first status.
    async fn open_dashboard(cluster: &TestCluster) -> Self {
        let browser = Self::start().await;
        let url = format!("http://{}/", cluster.get_servers()[0].http_address);
        browser.send_command("/url", json!({"url": url})).await;
        browser.wait_for_text("partition-count", "16 / 16").await;
        browser
    }

    /// Applies the JavaScript `statements` to each further `status`, and waits until one is rendered.
    async fn override_status(&self, statements: &str) {
        let script = format!(
            "(() => {{
                window.originalFetch ??= fetch.bind(window);
                const counter = (window.counter = {{ statusCount: 0 }});
                window.fetch = async (path, options) => {{
                    const response = await originalFetch(path, options);
                    if (path !== 'v1/cluster' || !response.ok) return response;
                    const status = await response.json();
                    {statements};
                    counter.statusCount += 1;
                    return Response.json(status);
                }};
            }})()"
        );
        self.evaluate_script(&script).await;
        // The page requests a status only after it has rendered the previous one.
        wait_until("the page has rendered the status", async || {
            self.evaluate_script("counter.statusCount >= 2").await == true
        })
        .await;
    }

    async fn get_text(&self, selector: &str) -> String {
        let expression = format!("document.querySelector('{selector}').innerText");
        self.evaluate_script(&expression).await.as_str().unwrap().to_owned()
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
    browser.wait_for_text("health", "sign in").await;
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
    let links =
        "[...document.querySelectorAll('#other-servers:not([hidden]) a')].map((link) => link.href)";
    let links = browser.evaluate_script(links).await;
    let other_url = format!("https://{}/", cluster.get_servers()[1].http_address);
    assert!(links[0] == other_url && links[1] != url, "{links}");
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

#[tokio::test]
#[ignore = "requires chromium and chromedriver"]
async fn dashboard_is_cleared_when_its_token_is_revoked() {
    let cluster = TestCluster::start_with(|options| options.has_tls = true).await;
    let browser = Browser::start().await;
    let url = format!("https://{}/", cluster.get_servers()[0].http_address);
    browser.send_command("/url", json!({"url": url})).await;
    browser.wait_for_text("health", "sign in").await;
    assert_eq!(browser.evaluate_script("document.getElementById('error').hidden").await, true);
    let empty_text = browser.get_text("main").await;
    let credentials = cluster.get_credentials().unwrap();
    let [first_token, second_token] =
        [AccessLevel::ReadOnly, AccessLevel::Admin].map(|level| credentials.get_token(level));
    browser.type_text("#token", &format!("{first_token}\n")).await;
    let statements = "const row = { table: 'orders', key: 'secret-key' };
        status.hot_rows = [{ row, partition: 0, requests_per_s: 1 }];
        status.transactions.slow_transactions =
            [{ kind: 'write', partition: 0, duration_ms: 200, stage: 'votes', stage_ms: 100, row }]";
    browser.override_status(statements).await;
    browser.wait_for_text("slow-transactions", "secret-key").await;

    let path = cluster.get_options().get_credentials_directory().join("read-only.token");
    std::fs::write(path, "a-replacement-token").unwrap();
    browser.wait_for_text("error", "not valid").await;
    assert_eq!(browser.get_text("main").await, empty_text);
    browser.evaluate_script("void (window.fetch = originalFetch)").await;
    browser.type_text("#token", &format!("{second_token}\n")).await;
    browser.wait_for_text("partition-count", "16 / 16").await;
    assert!(!browser.get_text("body").await.contains("secret-key"));

    browser.evaluate_script("document.querySelector('#sign-out:not([hidden])').click()").await;
    browser.wait_for_text("health", "sign in").await;
    assert_eq!(browser.get_text("main").await, empty_text);
}

#[tokio::test]
#[ignore = "requires chromium and chromedriver"]
async fn dashboard_shows_a_passive_role_instead_of_an_alarm() {
    let cluster = TestCluster::start().await;
    let browser = Browser::open_dashboard(&cluster).await;
    let http = HttpClient::new(&cluster.get_servers()[0].http_address);
    run_on_cluster(&cluster, &["standby", "fence"]).await;
    wait_until("the page shows the fence", async || {
        browser.get_text("header").await.contains("fenced for a switchover")
    })
    .await;
    wait_until("the page has stopped its probes", async || {
        browser.get_text("#probe-latency").await.is_empty()
    })
    .await;
    tokio::spawn(async move {
        loop {
            http.get("/v1/latency").await;
        }
    });
    browser.wait_for_text("failures", "unavailable").await;
    let text = browser.get_text("body").await;
    assert!(!text.contains("a partition that does not answer"), "{text}");
    assert_ne!(browser.get_text("#health").await, "healthy");

    let outage = "status.passive_role = null; status.partitions.forEach((item) => (item.state = 'unavailable'))";
    browser.override_status(outage).await;
    assert!(browser.get_text("header").await.contains("fenced for a switchover"));
    browser
        .override_status("status.passive_role = 'standby'; status.standby_lag_seconds = 42")
        .await;
    let role = browser.get_text("#role").await;
    assert!(role.starts_with("standby") && role.ends_with("lag 42 s"), "{role}");
    browser.override_status("").await;
    run_on_cluster(&cluster, &["standby", "unfence"]).await;
    browser.wait_for_text("probe-latency", "of 16 failed").await;
    assert!(!browser.get_text("header").await.contains("refuses"));
}

#[tokio::test]
#[ignore = "requires chromium and chromedriver"]
async fn dashboard_tile_selects_its_server_after_a_removal() {
    let cluster = TestCluster::start().await;
    let browser = Browser::open_dashboard(&cluster).await;
    browser.override_status("status.servers.shift()").await;
    browser.evaluate_script("document.querySelector('#servers span').click()").await;
    let (title, detail) =
        (browser.get_text("#servers span").await, browser.get_text("#server-detail").await);
    assert!(detail.starts_with(title.split('·').next().unwrap()), "{title}: {detail}");
}

#[tokio::test]
#[ignore = "requires chromium and chromedriver"]
async fn dashboard_shows_paused_balancing_without_a_planner() {
    let mut cluster = TestCluster::start().await;
    let browser = Browser::open_dashboard(&cluster).await;
    run_on_cluster(&cluster, &["balance", "pause"]).await;
    let is_shown = async || browser.get_text("header").await.contains("balancing is paused");
    wait_until("the page shows the pause", &is_shown).await;
    [1, 2].into_iter().for_each(|index| cluster.kill_server(index));
    browser.wait_for_text("partition-count", "0 / 16").await;
    browser.override_status("").await;
    assert!(is_shown().await);
}

#[tokio::test]
#[ignore = "requires chromium and chromedriver"]
async fn dashboard_headline_keeps_its_kind_of_request() {
    let cluster = TestCluster::start().await;
    let browser = Browser::open_dashboard(&cluster).await;
    let statements = "status.transactions.latencies = [
        { kind: 'read', p50_ms: 9, p99_ms: 9 }, { kind: 'multi_partition', p50_ms: 2, p99_ms: 2 }]";
    browser.override_status(statements).await;
    assert!(browser.get_text("#latency-title").await.contains("checkout"));
    assert_eq!(browser.get_text("#latency").await, "2 ms");
    // A constant clock keeps the checkouts within the charts' period on a slow machine.
    browser.evaluate_script("void ((time) => (Date.now = () => time))(Date.now())").await;
    browser.override_status(&format!("{statements}.slice(0, 1)")).await;
    assert!(browser.get_text("#latency-title").await.contains("checkout"));
    assert_eq!(browser.get_text("#latency").await, "–");
}

#[tokio::test]
#[ignore = "requires chromium and chromedriver"]
async fn dashboard_draws_no_line_across_a_suspension() {
    let cluster = TestCluster::start().await;
    let browser = Browser::open_dashboard(&cluster).await;
    // Records the longest line as a fraction of the chart's width. The clock moves only by `clockTime`.
    let script = "(() => {
        Object.assign(window, { clockTime: Date.now(), maxLineFraction: 0 });
        Date.now = () => clockTime;
        const prototype = CanvasRenderingContext2D.prototype;
        let positions = [];
        prototype.beginPath = () => (positions = []);
        prototype.lineTo = (x) => positions.push(x);
        prototype.stroke = function () {
            const lengths = positions.slice(1).map((x, index) => (x - positions[index]) / this.canvas.clientWidth);
            maxLineFraction = Math.max(maxLineFraction, ...lengths);
        };
    })()";
    browser.evaluate_script(script).await;
    browser.override_status("").await;
    browser.evaluate_script("clockTime += 40000").await;
    browser.override_status("").await;
    let fraction = browser.evaluate_script("maxLineFraction").await.as_f64().unwrap();
    assert!(fraction < 0.4, "a line spans {fraction} of the chart");
}

#[tokio::test]
#[ignore = "requires chromium and chromedriver"]
async fn dashboard_shows_every_server_with_its_state_on_any_screen() {
    let cluster = TestCluster::start().await;
    let browser = Browser::open_dashboard(&cluster).await;
    let statements = "status.problems = [];
        status.committed_per_s = 5;
        status.hot_rows = [{ row: { table: 'stock', key: 'lamp' }, partition: 15, requests_per_s: 120000 }];
        status.migrations = [{ partition: 4095, from: 100, to: 101, reason: 'balance', phase: 'starting' }];
        status.servers = Array.from({ length: 24 }, (_, id) => ({
            ...status.servers[0], id, committed_per_s: 0, is_demoted: id === 1,
            state: { 2: 'drained', 23: 'down' }[id] ?? 'up' }))";
    browser.override_status(statements).await;
    assert!(browser.get_text("#health").await.starts_with("1 server down"));
    assert_eq!(browser.get_text("#throughput").await, "5 tx/s");
    let styles = "new Set([0, 1, 2, 23].map((id) => getComputedStyle(servers.children[id]))
        .map((style) => style.border + style.outline)).size";
    assert_eq!(browser.evaluate_script(styles).await, 4);
    for width in [1400, 320] {
        let screen =
            json!({"width": width, "height": 800, "deviceScaleFactor": 1, "mobile": false});
        let command = json!({"cmd": "Emulation.setDeviceMetricsOverride", "params": screen});
        browser.send_command("/goog/cdp/execute", command).await;
        let overflows = "[document.documentElement, ...document.querySelectorAll('section')]
            .filter((item) => item.scrollWidth > item.clientWidth)
            .concat(servers.scrollHeight > servers.clientHeight ? servers : [])
            .map((item) => item.innerText.slice(0, 30))";
        assert_eq!(browser.evaluate_script(overflows).await, json!([]), "width={width}");
    }
}

#[tokio::test]
async fn latency_probes_are_not_counted_as_load() {
    let cluster = TestCluster::start().await;
    let http = HttpClient::new(&cluster.get_servers()[0].http_address);
    let count_commits = async || {
        let mut commit_count = 0.0;
        for index in 0..cluster.get_servers().len() {
            commit_count += cluster.read_metric(index, "commits_total").await;
        }
        commit_count
    };
    let initial_count = count_commits().await;
    // Workers publish their counters periodically, so one round of probes may not show yet.
    for _ in 0..50 {
        let is_answered = async || http.get("/v1/latency").await.1["failed_count"] == 0;
        wait_until("every probe succeeds", is_answered).await;
        assert!(count_commits().await == initial_count, "the probes are counted as commits");
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}

#[tokio::test]
async fn status_of_a_fenced_cluster_blames_no_partition_for_refusals() {
    let cluster = TestCluster::start().await;
    let client = cluster.connect().await;
    let http = HttpClient::new(&cluster.get_servers()[0].http_address);
    run_on_cluster(&cluster, &["standby", "fence"]).await;
    let mut problems = Vec::new();
    wait_until("the status has the refusals", async || {
        http.get("/v1/latency").await;
        let status = client.get_cluster_status().await.unwrap();
        problems = status.problems;
        let mut failures = status.transactions.failures.iter();
        status.passive_role.is_some()
            && failures.any(|rate| rate.code == ErrorCode::Unavailable && rate.per_s >= 2.0)
    })
    .await;
    let is_blamed = problems.iter().any(|problem| problem.advice.contains("a partition that does"));
    assert!(!is_blamed, "the advice blames a partition: {problems:?}");
}
