package stampede;

import java.util.List;
import java.util.Map;

/**
 * The next changes of a feed, which are none if the consumer has caught up.
 *
 * <p>The lost count is that of the earlier changes that were dropped as the consumer fell behind.
 * Every change of the segment up to the resolved time, unless that is null, has been returned or
 * counted as lost. Passing the cursor to the next read acknowledges this page.
 */
public record FeedPage(List<Change> changes, long lostCount, String cursor, Long resolvedTimeUs) {
  static FeedPage decodeResponse(Map<String, Object> json) {
    return new FeedPage(
        Json.decodeList(json.get("changes"), Change::decodeJson),
        (Long) json.get("lost_count"),
        (String) json.get("cursor"),
        (Long) json.get("resolved_time_us"));
  }
}
