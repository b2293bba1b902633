package io.freshet.runtime.real;

import io.netty.resolver.AddressResolver;
import io.netty.resolver.AddressResolverGroup;
import io.netty.resolver.InetNameResolver;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Promise;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Function;

/** Looks names up on other threads. Netty's own resolver would hold the loop for as long as the name server takes. */
final class OffLoopResolver extends InetNameResolver {
    static final AddressResolverGroup<InetSocketAddress> GROUP = new AddressResolverGroup<>() {
        @Override
        protected AddressResolver<InetSocketAddress> newResolver(EventExecutor loop) {
            return new OffLoopResolver(loop).asAddressResolver();
        }
    };

    private static final Executor LOOKUPS = Executors.newCachedThreadPool(
            Thread.ofPlatform().daemon().name("lookup-", 1).factory());

    private OffLoopResolver(EventExecutor loop) {
        super(loop);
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
        Executor where = NetUtil.createByteArrayFromIpAddressString(host) == null ? LOOKUPS : Runnable::run;
        where.execute(() -> {
            try {
                promise.trySuccess(choice.apply(List.of(InetAddress.getAllByName(host))));
            } catch (UnknownHostException e) {
                promise.tryFailure(e);
            }
        });
    }
}
