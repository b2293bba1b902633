package io.freshet.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.catalog.ViewLocks;
import io.freshet.controller.placement.RangeReport;
import io.freshet.controller.protocol.Watch;
import io.freshet.core.SqlError;
import io.freshet.core.SqlState;
import io.freshet.expr.Datum;
import io.freshet.expr.Serial;
import io.freshet.mirror.Mirror;
import io.freshet.mirror.contents.ErrorRows;
import io.freshet.source.LostKey;
import io.freshet.source.wire.WriterProtocol;
import org.junit.jupiter.api.Test;

/**
 * Released messages and records say a few things only in words. Nodes of two releases, and stored catalogs, must agree on those, so they
 * are part of the format and can't be reworded. Add none: give what is new a type or a field.
 */
class ReleasedWordsTest {
    @Test
    void thoseOfErrorsAreStillKnown() {
        assertThat(ViewLocks.refusal().error())
                .isEqualTo(new SqlError(
                        SqlState.SERIALIZATION_FAILURE,
                        "could not serialize access because a view is being replaced just now"));
        assertThat(LostKey.mark(new SqlError(SqlState.UNIQUE_VIOLATION, "", "")).detail())
                .isEqualTo(" Another transaction stored it while COPY was loading it.");
        assertThat(WriterProtocol.returnsTooMuch(0).message())
                .startsWith("the statement returns more than the limit of ");
        assertThat(ErrorRows.DETAIL).isEqualTo("The view's query fails on a row. It recovers when the row is mended.");
        assertThat(Mirror.isOfViewGone(new SqlError(SqlState.UNDEFINED_TABLE, "view \"v\" has been dropped")))
                .isTrue();
        assertThat(Serial.isNext(new Datum.Failure(new SqlError(
                        SqlState.FEATURE_NOT_SUPPORTED,
                        "a serial column takes its next number only in INSERT and COPY"))))
                .isTrue();
    }

    @Test
    void soAreThoseOfReports() {
        assertThat(RangeReport.BAD_DISK).isEqualTo("its worker's disk is full or failing");
        assertThat(Watch.CLOCKS).isEqualTo("the controller's clocks");
    }
}
