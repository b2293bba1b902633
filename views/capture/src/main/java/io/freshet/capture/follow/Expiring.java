package io.freshet.capture.follow;

import io.freshet.capture.log.Command;
import io.freshet.capture.log.ExpiryEdits;
import io.freshet.catalog.ExpiryRule;
import io.freshet.connect.api.Connection;
import io.freshet.plan.TableDef;
import io.freshet.source.expiry.Expirer;
import java.util.Optional;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Puts what the {@link Expirer} finds into the stream, one step at a time. Only the connector gives positions, so a step joins the next that it
 * gives. No fence stops a rule here, so the controller's quorum confirms it after the rows have been found.
 */
final class Expiring {
    private static final int ROWS = 16_384;

    private final Try attempt;
    private final Connection connection;
    private final LongPredicate isPresent;
    private Expirer.@Nullable Step confirmed;
    private boolean isBusy;

    /** @param isPresent whether an id is that of a table's present copy */
    Expiring(Try attempt, Connection connection, LongPredicate isPresent) {
        this.attempt = attempt;
        this.connection = connection;
        this.isPresent = isPresent;
    }

    /** Looks for the next step, unless one is under way. */
    void advance() {
        Expirer expirer = attempt.log.expirer();
        if (isBusy || !expirer.hasMore()) {
            return;
        }
        isBusy = true;
        Expirer.Step step = expirer.next(ROWS, rule -> rule.written().allMatch(this::isInLog));
        if (step == null) {
            attempt.after(expirer.rest(), this::goOn);
            return;
        }
        Optional<ExpiryRule> rule = Optional.of(step.rule());
        attempt.await(
                attempt.catalog
                        .confirm()
                        .handle((catalog, failure) -> failure == null
                                && ExpiryRule.of(step.rule().table().relation(), catalog)
                                        .equals(rule)),
                holds -> {
                    isBusy = holds;
                    if (holds) {
                        confirmed = step;
                        connection.expedite(attempt.head() + 1);
                    }
                });
    }

    /** Appends transactions, with the waiting step at their last position if that is new. */
    void append(Command.Commits commits) {
        Expirer.Step step = confirmed;
        if (step == null || commits.upto() <= attempt.head() || attempt.isInTransaction()) {
            attempt.append(commits);
            return;
        }
        confirmed = null;
        attempt.append(commits.endingWith(ExpiryEdits.of(step)));
        attempt.whenApplied(() -> {
            step.onMade().run();
            goOn();
        });
    }

    private void goOn() {
        isBusy = false;
        advance();
    }

    private boolean isInLog(TableDef table) {
        return isPresent.test(table.id()) && table.equals(attempt.log.definition(table.id()));
    }
}
