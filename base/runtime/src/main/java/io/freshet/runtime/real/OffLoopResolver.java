package io.freshet.runtime.real;

import io.netty.channel.ChannelFuture;
import io.netty.resolver.AddressResolver;
import io.netty.resolver.AddressResolverGroup;
import io.netty.resolver.InetNameResolver;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Promise;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** Has Netty ask {@link HostNames}. Its own resolver would hold the loop for as long as the name server takes. */
@SuppressWarnings("FutureReturnValueIgnored") // Each outcome reaches a promise or a channel.
final class OffLoopResolver extends InetNameResolver {
    static final AddressResolverGroup<InetSocketAddress> GROUP = new AddressResolverGroup<>() {
        @Override
        protected AddressResolver<InetSocketAddress> newResolver(EventExecutor loop) {
            return new OffLoopResolver(loop).asAddressResolver();
        }
    };

    private static final Duration LOOK_AGAIN = Duration.ofMillis(250);

    private OffLoopResolver(EventExecutor loop) {
        super(loop);
    }

    /** Gives up a call that is still unanswered when its host gets another address. A pod's old one refuses nothing, and stays silent. */
    static void abandonIfMoved(ChannelFuture call, String host) {
        List<InetAddress> called = HostNames.SYSTEM.lastKnown(host);
        if (call.isDone() || called.isEmpty()) {
            return;
        }
        EventExecutor loop = call.channel().eventLoop();
        Runnable look = () -> HostNames.SYSTEM
                .lookUp(host)
                .thenAcceptAsync(
                        now -> {
                            if (!call.isDone() && !now.containsAll(called)) {
                                call.channel().close();
                            }
                        },
                        loop);
        var looking =
                loop.scheduleWithFixedDelay(look, LOOK_AGAIN.toNanos(), LOOK_AGAIN.toNanos(), TimeUnit.NANOSECONDS);
        call.addListener(_ -> looking.cancel(false));
    }

    @Override
    protected void doResolve(String host, Promise<InetAddress> promise) {
        lookUp(host, promise, List::getFirst);
    }

    @Override
    protected void doResolveAll(String host, Promise<List<InetAddress>> promise) {
        lookUp(host, promise, all -> all);
    }

    private static <T> void lookUp(String host, Promise<T> promise, Function<List<InetAddress>, T> choice) {
        InetAddress literal = NetUtil.createInetAddressFromIpAddressString(host);
        if (literal != null) {
            promise.trySuccess(choice.apply(List.of(literal)));
            return;
        }
        HostNames.SYSTEM
                .lookUp(host)
                .handle((all, failure) ->
                        failure == null ? promise.trySuccess(choice.apply(all)) : promise.tryFailure(failure));
    }
}
