package io.freshet.capture.follow;

import io.freshet.capture.log.Command;
import io.freshet.capture.log.ExpiryEdits;
import io.freshet.catalog.ExpiryRule;
import io.freshet.connect.api.Connection;
import io.freshet.core.ClusterVersion;
import io.freshet.plan.TableDef;
import io.freshet.source.expiry.Expirer;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Puts what the {@link Expirer} finds into the stream, one step at a time. The connector gives the positions, so a step joins the next that it
 * gives. No fence stops a rule here, so the controller's quorum confirms it after the rows have been found. A step whose table is
 * {@linkplain Connection#whenCaughtUp behind} stands aside until it has caught up.
 */
final class Expiring {
    private static final int ROWS = 16_384;

    private final Try attempt;
    private final Connection connection;
    private final LongPredicate isPresent;
    private final Set<Long> behind = new HashSet<>();
    private final Queue<Expirer.Step> caughtUp = new ArrayDeque<>();
    private Expirer.@Nullable Step confirmed;

    /** Null while there is a stream. */
    private @Nullable Runnable afterLastStep;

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
        if (isBusy) {
            return;
        }
        if (!caughtUp.isEmpty()) {
            behind.remove(caughtUp.element().rule().table().id());
            confirm(caughtUp.remove());
        } else if (expirer.hasMore()) {
            find(expirer);
        } else if (afterLastStep != null) {
            afterLastStep.run();
        }
    }

    /** Deletes take room on a disk before they free any. */
    boolean mayMakeRoom() {
        return attempt.log.expirer().hasMore()
                && attempt.log.hasDiskRoom()
                && attempt.log.standing().invalid() == null
                && !attempt.isInTransaction();
    }

    /** For a source that has no room for more rows: gives up the stream, makes the steps that are due, and then goes on with a task. */
    void finishAlone(Runnable next) {
        afterLastStep = next;
        connection.close();
        if (confirmed != null) {
            askForPosition();
        }
        advance();
    }

    /** Appends transactions, with the waiting step at their last position if that is new. */
    void append(Command.Commits commits) {
        Expirer.Step step = confirmed;
        if (step == null || commits.upto() <= attempt.head() || attempt.isInTransaction()) {
            attempt.append(commits);
            return;
        }
        confirmed = null;
        attempt.append(commits.endingWith(
                ExpiryEdits.of(step, behind.remove(step.rule().table().id()))));
        attempt.whenApplied(() -> {
            step.onMade().run();
            goOn();
        });
    }

    private void find(Expirer expirer) {
        Expirer.Step step = expirer.next(
                ROWS,
                rule -> !behind.contains(rule.table().id()) && rule.written().allMatch(this::isInLog));
        if (step != null) {
            CompletableFuture<?> level = connection.whenCaughtUp(step.rule().table());
            if (level.isDone()) {
                confirm(step);
                return;
            }
            behind.add(step.rule().table().id());
            if (afterLastStep != null && ClusterVersion.spoken() >= 8) {
                // With no stream it can't catch up, so its keys' stamps stay.
                confirm(step);
                return;
            }
            attempt.await(level, _ -> {
                caughtUp.add(step);
                advance();
            });
        }
        isBusy = true;
        attempt.after(expirer.rest(), this::goOn);
    }

    private void confirm(Expirer.Step step) {
        isBusy = true;
        Optional<ExpiryRule> rule = Optional.of(step.rule());
        attempt.await(
                attempt.catalog
                        .confirm()
                        .handle((catalog, failure) -> failure == null
                                && ExpiryRule.of(step.rule().table().relation(), catalog)
                                        .equals(rule)),
                holds -> {
                    if (holds) {
                        confirmed = step;
                        askForPosition();
                    } else {
                        goOn();
                    }
                });
    }

    private void askForPosition() {
        if (afterLastStep == null) {
            connection.expedite(attempt.head() + 1);
            return;
        }
        attempt.whenApplied(() -> append(new Command.Commits(
                new long[0],
                new int[0],
                new int[0],
                new byte[0],
                attempt.head() + 2,
                attempt.log.standing().cursor())));
    }

    private void goOn() {
        isBusy = false;
        advance();
    }

    private boolean isInLog(TableDef table) {
        return isPresent.test(table.id()) && table.equals(attempt.log.definition(table.id()));
    }
}
