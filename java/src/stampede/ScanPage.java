package stampede;

import java.util.List;

/** One page of a scan. The cursor continues it, and is null if no rows remain. */
public record ScanPage(List<ScannedRow> rows, String cursor) {}
