package io.freshet.gateway.rows;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.core.row.RowBatch;
import io.freshet.core.row.RowBuilder;
import io.freshet.core.row.RowReader;
import io.freshet.expr.SqlType;
import io.freshet.plan.SortKey;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class SorterTest {
    @Property
    void sortsAndCutsRowsThatHaveSeveralCopies(
            @ForAll List<@IntRange(min = -50, max = 50) Integer> values,
            @ForAll @IntRange(max = 6) int offset,
            @ForAll @IntRange(max = 20) int limit) {
        RowBatch.Builder batch = RowBatch.builder();
        List<Long> all = new ArrayList<>();
        for (int value : values) {
            int copies = 1 + Math.floorMod(value, 3);
            batch.add(copies, new RowBuilder().addText("row").addWord(value));
            all.addAll(Collections.nCopies(copies, (long) value));
        }

        List<RowBatch> sorted = Sorter.sort(
                List.of(batch.build()),
                List.of(SqlType.TEXT, SqlType.INT4),
                List.of(new SortKey(1, true, false)),
                (long) offset + limit);

        RowSource cut = Rows.cut(RowSource.of(sorted), offset, limit);
        List<Long> found = new ArrayList<>();
        for (RowBatch rows = cut.poll(); rows != null; rows = cut.poll()) {
            for (RowBatch.Cursor row = rows.cursor(); row.next(); ) {
                found.addAll(Collections.nCopies(
                        (int) row.diff(), new RowReader().wrap(row).word(1)));
            }
        }
        assertThat(found)
                .isEqualTo(all.stream()
                        .sorted(Comparator.reverseOrder())
                        .skip(offset)
                        .limit(limit)
                        .toList());
    }
}
