package io.freshet.runtime.net;

import io.freshet.core.codec.Tag;
import java.util.function.Consumer;

/** Request and reply over a link. Many calls share one link, and may be answered in any order. */
public final class Calls {
    private Calls() {}

    /** A request on the wire. */
    public record Request(long id, byte[] body) {}

    /** What comes back for a request. */
    public sealed interface Response {
        /** The request's id. */
        long id();
    }

    /** The request was executed. */
    @Tag(1)
    public record Reply(long id, byte[] body) implements Response {}

    /** The request was not executed. */
    @Tag(2)
    public record Refusal(long id, String reason) implements Response {}

    /** Answers requests, at once or later. A request that is never answered times out at the caller. */
    @FunctionalInterface
    public interface Handler<Q, R> {
        /** Handles one request. The requests of one link arrive in the order in which they were sent. */
        void handle(Q request, Responder<R> responder);
    }

    /** The way back to one caller, to be used once. If the caller has gone, the answer is dropped. */
    public interface Responder<R> extends Consumer<R> {
        /** Sends the reply. */
        @Override
        void accept(R reply);

        /** Promises that the request was not executed and never will be. */
        void refuse(String reason);

        /** The calling node's name. */
        String peer();
    }

    /** Answers the calls that {@link CallClient}s make with this protocol. */
    public static <Q, R> Network.Service serve(Network network, Protocol<Q, R> protocol, Handler<Q, R> handler) {
        return network.serve(envelope(protocol), acceptor(protocol, handler));
    }

    /** The protocol that carries another's calls. */
    public static Protocol<Request, Response> envelope(Protocol<?, ?> protocol) {
        return Protocol.of(protocol.name() + "/calls", protocol.version(), Request.class, Response.class);
    }

    /** Passes the calls that arrive on {@link #envelope} links to the handler. */
    public static <Q, R> Network.Acceptor<Request, Response> acceptor(Protocol<Q, R> protocol, Handler<Q, R> handler) {
        return link -> request -> handler.handle(
                protocol.requests().decode(request.body()), new LinkResponder<>(link, protocol, request.id()));
    }

    private record LinkResponder<R>(Link<Response> link, Protocol<?, R> protocol, long id) implements Responder<R> {
        @Override
        public void accept(R reply) {
            link.send(new Reply(id, protocol.replies().encode(reply)));
        }

        @Override
        public void refuse(String reason) {
            link.send(new Refusal(id, reason));
        }

        @Override
        public String peer() {
            return link.peer();
        }
    }
}
