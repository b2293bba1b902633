package io.freshet.catalog;

import io.freshet.catalog.Replacements.Ending;
import io.freshet.catalog.Replacements.Request;
import io.freshet.catalog.Replacements.Stage;
import io.freshet.core.SqlError;
import io.freshet.core.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The definitions that have been asked for and have yet to switch, and how the latest others ended. */
final class Requests {
    /** Far more than can end while a gateway waits to hear of one, or repeats its request. */
    private static final int KEPT_ENDINGS = 256;

    final List<Request> pending = new ArrayList<>();
    final List<Ending> endings = new ArrayList<>();

    /** The requests that transactions have made. */
    List<Request> ofStatements() {
        return pending.stream()
                .filter(request -> request.batch() > 0 && request.forced() == null)
                .toList();
    }

    List<ViewDef> reading(long id) {
        return pending.stream()
                .map(Request::view)
                .filter(view -> view.plan().reads(id))
                .toList();
    }

    Stream<Request> of(List<ViewDef> members) {
        Set<Long> relations = Replacements.relationsOf(members);
        return pending.stream()
                .filter(request -> relations.contains(request.view().relation()));
    }

    Optional<Request> of(ViewDef draft) {
        return pending.stream()
                .filter(request -> request.view().relation() == draft.relation())
                .findFirst();
    }

    void end(Predicate<Request> which, @Nullable SqlError error) {
        pending.removeIf(request ->
                which.test(request) && endings.add(new Ending(request.view().id(), error)));
        endings.subList(0, Math.max(0, endings.size() - KEPT_ENDINGS)).clear();
    }

    /** The view may have been renamed since it was planned. */
    void add(ViewDef view, ViewDef present, long batch, @Nullable Boolean forced) {
        pending.add(new Request(view.renamed(present.qualifiedName()), batch, false, forced, null));
    }

    void rename(long relation, QualifiedName name) {
        pending.replaceAll(request -> request.view().relation() == relation
                ? new Request(
                        request.view().renamed(name),
                        request.batch(),
                        request.tied(),
                        request.forced(),
                        request.stage())
                : request);
    }

    void tie(long batch) {
        pending.replaceAll(request ->
                request.batch() == batch ? new Request(request.view(), batch, true, null, request.stage()) : request);
    }

    void prepare(long batch) {
        pending.replaceAll(request -> request.batch() == batch ? request.at(Stage.PREPARING) : request);
    }

    /** Gives up the requests that were prepared with this one, and no others. */
    void withdraw(long id, SqlError reason) {
        pending.stream()
                .filter(request -> request.view().id() == id && request.precedesCommit())
                .findFirst()
                .ifPresent(own -> end(request -> request.batch() == own.batch(), reason));
    }

    /** Gives up the view's request, and those that are tied to it, unless their transaction has committed. */
    void overtake(ViewDef view, String fate) {
        of(view).ifPresent(own -> {
            if (own.stage() == Stage.COMMITTED) {
                throw ViewLocks.refusal();
            }
            end(
                    request -> request.view().relation() == view.relation()
                            || (request.batch() == own.batch() && Boolean.TRUE.equals(own.tied())),
                    own.precedesCommit()
                            ? CatalogEdit.changedMeanwhile("materialized view " + view.name())
                                    .error()
                            : concurrent(view, fate));
        });
    }

    private static SqlError concurrent(ViewDef view, String fate) {
        return new SqlError(
                SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                "materialized view " + view.name() + " was " + fate + " before the switch");
    }
}
