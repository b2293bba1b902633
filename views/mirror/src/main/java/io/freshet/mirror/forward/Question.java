package io.freshet.mirror.forward;

import io.freshet.catalog.ViewDef;
import io.freshet.core.SqlException;
import io.freshet.store.ViewRef;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** A call that has one answer. */
final class Question<T> implements Call {
    private final ViewRef view;
    private final Supplier<Forwarding.Wish> wish;
    private final Function<Forwarding.Ending, CompletableFuture<T>> conclusion;
    private final CompletableFuture<T> answer = new CompletableFuture<>();

    private Question(
            ViewRef view,
            Supplier<Forwarding.Wish> wish,
            Function<Forwarding.Ending, CompletableFuture<T>> conclusion) {
        this.view = view;
        this.wish = wish;
        this.conclusion = conclusion;
    }

    /** Any thread may call it, and cancel the answer. {@code conclusion} gets any ending but a failure. */
    static <T> CompletableFuture<T> ask(
            Forwarder forwarder,
            ViewDef view,
            Supplier<Forwarding.Wish> wish,
            Function<Forwarding.Ending, CompletableFuture<T>> conclusion) {
        Question<T> question = new Question<>(ViewRef.of(view), wish, conclusion);
        forwarder.env().execute(() -> forwarder.open(question));
        question.whenFailed(() -> forwarder.env().execute(() -> forwarder.close(question)));
        return question.answer;
    }

    @Override
    public ViewRef view() {
        return view;
    }

    @Override
    public Forwarding.Wish wish() {
        return wish.get();
    }

    @Override
    public void onEnd(Forwarding.Ending ending) {
        try {
            if (ending instanceof Forwarding.Failed failed) {
                throw failed.error().toException();
            }
            CompletableFuture<T> concluded = conclusion.apply(ending);
            whenFailed(() -> concluded.cancel(false));
            var _ = concluded.handle((value, failure) ->
                    failure == null ? answer.complete(value) : answer.completeExceptionally(failure));
        } catch (SqlException e) {
            answer.completeExceptionally(e);
        }
    }

    private void whenFailed(Runnable task) {
        var _ = answer.whenComplete((_, failure) -> {
            if (failure != null) {
                task.run();
            }
        });
    }
}
