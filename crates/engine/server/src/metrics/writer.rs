//! Passes values that the server already keeps to the encoder of `prometheus-client`.

use std::fmt::{self, Display};

use prometheus_client::encoding::{
    DescriptorEncoder, EncodeCounterValue, EncodeGaugeValue, MetricEncoder, NoLabelSet,
};
use prometheus_client::metrics::MetricType;
use stampede_protocol::admin::latency::{BUCKET_COUNT, BUCKETS_PER_DOUBLING, LatencyHistogram};

/// Writes metrics. One whose name ends in `_total` is a counter.
pub(super) struct MetricWriter<'a>(pub DescriptorEncoder<'a>);

impl MetricWriter<'_> {
    pub fn write_value(
        &mut self,
        name: &str,
        help: &str,
        value: impl EncodeCounterValue + EncodeGaugeValue,
    ) -> fmt::Result {
        encode_value(self.write_descriptor(name, help)?, name, &value)
    }

    /// Writes one sample for each value of `label` in `series`.
    pub fn write_series(
        &mut self,
        name: &str,
        label: &str,
        help: &str,
        series: impl IntoIterator<Item = (impl Display, impl EncodeCounterValue + EncodeGaugeValue)>,
    ) -> fmt::Result {
        let mut family = self.write_descriptor(name, help)?;
        series.into_iter().try_for_each(|(key, value)| {
            encode_value(family.encode_family(&[(label, key.to_string())])?, name, &value)
        })
    }

    /// Writes each histogram with its labels, in buckets whose bounds double.
    pub fn write_histograms<const N: usize>(
        &mut self,
        name: &str,
        help: &str,
        series: impl IntoIterator<Item = ([(&'static str, String); N], LatencyHistogram)>,
    ) -> fmt::Result {
        let mut family = self.0.encode_descriptor(name, help, None, MetricType::Histogram)?;
        series.into_iter().try_for_each(|(labels, histogram)| {
            let (sum, count) = (histogram.get_sum().as_secs_f64(), histogram.count_durations());
            let buckets = merge_buckets(&histogram);
            family
                .encode_family(&labels)?
                .encode_histogram::<NoLabelSet>(sum, count, &buckets, None)
        })
    }

    fn write_descriptor<'a>(
        &'a mut self,
        name: &'a str,
        help: &str,
    ) -> Result<MetricEncoder<'a>, fmt::Error> {
        match name.strip_suffix("_total") {
            Some(family) => self.0.encode_descriptor(family, help, None, MetricType::Counter),
            None => self.0.encode_descriptor(name, help, None, MetricType::Gauge),
        }
    }
}

fn encode_value(
    mut encoder: MetricEncoder<'_>,
    name: &str,
    value: &(impl EncodeCounterValue + EncodeGaugeValue),
) -> fmt::Result {
    if name.ends_with("_total") {
        encoder.encode_counter::<NoLabelSet, _, f64>(value, None)
    } else {
        encoder.encode_gauge(value)
    }
}

/// Returns the upper bound in seconds and the count of each merged bucket.
fn merge_buckets(histogram: &LatencyHistogram) -> Vec<(f64, u64)> {
    let (mut buckets, mut count) = (Vec::new(), 0);
    for index in 0..BUCKET_COUNT - 1 {
        count += histogram.get_bucket_count(index);
        if index % BUCKETS_PER_DOUBLING == 0 {
            let upper_bound = LatencyHistogram::get_upper_bound(index);
            buckets.push((upper_bound.as_secs_f64(), std::mem::take(&mut count)));
        }
    }
    buckets.push((f64::INFINITY, count + histogram.get_bucket_count(BUCKET_COUNT - 1)));
    buckets
}
