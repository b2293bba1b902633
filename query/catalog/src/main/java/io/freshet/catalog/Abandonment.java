package io.freshet.catalog;

import io.freshet.core.SqlError;
import io.freshet.core.SqlException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Gives up the cause of a draft, and no more of its switch than can't do without that. */
final class Abandonment {
    private final ViewNames named;
    private final Replacements replacements;

    Abandonment(ViewNames named, Replacements replacements) {
        this.named = named;
        this.replacements = replacements;
    }

    void abandon(long id, SqlError reason) {
        for (List<ViewDef> members : replacements.switches()) {
            ViewDef meant = members.stream()
                    .filter(draft -> draft.id() == id
                            || replacements
                                    .requests
                                    .of(draft)
                                    .filter(own -> own.view().id() == id)
                                    .isPresent())
                    .findFirst()
                    .orElse(null);
            if (meant != null && members.stream().anyMatch(replacements::isInevitable)) {
                members.forEach(draft -> replacements.closing.add(draft.id()));
            } else if (meant != null) {
                giveUpCauseOf(meant, reason);
                if (!canAllFollow()) {
                    replacements.giveUp(members, Replacements.GIVEN_UP);
                }
            }
        }
    }

    /** If several batches reach a draft, as renewals do, the last one steps back, and the draft is tried without it. */
    private void giveUpCauseOf(ViewDef draft, SqlError reason) {
        Set<Long> reached = new HashSet<>(Set.of(draft.relation()));
        if (replacements.requests.of(draft).isEmpty()) {
            for (ViewDef each : List.copyOf(replacements.drafts()).reversed()) {
                if (reached.contains(each.relation())) {
                    each.scannedRelations().forEach(reached::add);
                }
            }
        }

        List<Long> batches = replacements.requests.pending.stream()
                .filter(request -> reached.contains(request.view().relation()))
                .map(Replacements.Request::batch)
                .distinct()
                .toList();
        if (!batches.isEmpty()) {
            replacements.requests.end(
                    request -> request.batch() == batches.getLast(),
                    batches.size() == 1 ? reason : Replacements.GIVEN_UP);
        }
    }

    private boolean canAllFollow() {
        try {
            var _ = Drafts.derive(named, new ViewNames(replacements.requested()), replacements.drafts, 0);
            return true;
        } catch (SqlException _) {
            return false;
        }
    }
}
