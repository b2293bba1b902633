package io.freshet.controller;

import io.freshet.catalog.ViewDef;
import io.freshet.core.Frontier;
import io.freshet.core.Moment;
import io.freshet.store.ViewStatus;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What clients can have of a definition from before an upgrade. This build shows it to nobody, so they have nothing later
 * than its store has now.
 *
 * @param last the frontier in its store
 * @param isSame whether its draft has the same rows there, and no others were shown
 */
record OutdatedRows(Frontier last, boolean isSame) {
    /** Empty if the old definition is not such a one, or if its store can't tell how far it was shown. */
    static Optional<OutdatedRows> of(
            ViewDef old, @Nullable ViewStatus ofOld, ViewDef draft, @Nullable ViewStatus ofDraft) {
        Moment last = ofOld == null ? null : ofOld.published();
        if (ofOld == null
                || last == null
                || old.isOfThisDialect()
                || !old.sources().equals(draft.sources())) {
            return Optional.empty();
        }
        Moment reached = ofDraft == null ? null : ofDraft.published();
        boolean isSame = ofDraft != null
                && reached != null
                && reached.frontier().equals(last.frontier())
                && old.columns().equals(draft.columns())
                && ofOld.rows() != null
                && ofOld.rows().equals(ofDraft.rows());
        return Optional.of(new OutdatedRows(last.frontier(), isSame));
    }

    /** Whether every client that has rows at the frontier of the switch has the draft's. */
    boolean leaveNoDoubtAt(Frontier switched) {
        return switched.equals(last) ? isSame : switched.covers(last);
    }
}
