package io.freshet.runtime.real;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.freshet.runtime.Env;
import io.freshet.runtime.Node;
import io.freshet.runtime.admin.AdminService;
import io.freshet.runtime.admin.CatchUpBudget;
import io.freshet.runtime.admin.MembershipRelay;
import io.freshet.runtime.admin.WallClock;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.CurrentConfig;
import io.freshet.runtime.config.NodeSpec;
import io.freshet.runtime.config.VersionException;
import io.freshet.runtime.disk.DiskException;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.function.Consumer;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a node for real. A node needs no orderly shutdown: whatever it has promised is already on disk. */
public final class NodeProcess implements AutoCloseable {
    /** The exit status of a node that stopped because of a bug or a bad disk. */
    public static final int FAILED = 70;

    private static final Logger LOG = LoggerFactory.getLogger(NodeProcess.class);

    private final Host host;
    private final FileChannel folderLock;
    private final CountDownLatch closed = new CountDownLatch(1);

    private NodeProcess(Host host, FileChannel folderLock) {
        this.host = host;
        this.folderLock = folderLock;
    }

    /**
     * Locks the node's folder, opens its port, and starts the program on a new loop. Any exception that escapes a loop
     * from then on ends the JVM.
     *
     * @throws IOException with a one-line message, if the folder or the port is taken, or the folder is of another format
     */
    public static NodeProcess start(
            ClusterConfig config, String name, Path folder, Function<Env, ? extends Node> program) throws IOException {
        return start(config, name, folder, program, NodeProcess::halt);
    }

    /** Like the other {@code start}, for a node that shares its JVM: exceptions go to {@code onFailure}. */
    public static NodeProcess start(
            ClusterConfig config,
            String name,
            Path folder,
            Function<Env, ? extends Node> program,
            Consumer<Throwable> onFailure)
            throws IOException {
        FolderDisk disk = new FolderDisk(folder, onFailure);
        Host host = new Host(new CurrentConfig(config), config.node(name), disk, onFailure);
        NodeProcess process = new NodeProcess(host, lock(folder));
        NettyEnv door = new NettyEnv(host, "door");
        NettyEnv main = new NettyEnv(host, "main");
        AdminService admin = new AdminService(door, main, host, host.metrics);
        try {
            FolderFormat.check(folder, config.node(name).role());
            FolderFormat.follow(disk, host.current.version());
            disk.clearScratch();
            listen(host, door);
        } catch (IOException e) {
            process.close();
            throw e;
        }
        door.execute(() -> MembershipRelay.join(door));
        door.execute(() -> WallClock.serve(door));
        door.execute(() -> CatchUpBudget.serve(door));
        door.execute(() -> HeapWatch.start(door));
        door.execute(() -> MarkingPace.start(host.offloaded));
        main.execute(() -> admin.setNode(program.apply(main)));
        return process;
    }

    /** Blocks until {@link #close}. The node's own threads do not keep the JVM alive. */
    public void awaitClose() throws InterruptedException {
        closed.await();
    }

    /** Stops every loop, waits for the disk work in progress, and frees the port and the folder. */
    @Override
    public void close() throws IOException {
        List<NettyEnv> loops = List.copyOf(host.loops);
        loops.forEach(NettyEnv::close);
        loops.forEach(loop -> loop.eventLoop().terminationFuture().awaitUninterruptibly());
        host.pool.close();
        host.offloaded.close();
        host.offloadedBulk.close();
        folderLock.close();
        closed.countDown();
    }

    private static FileChannel lock(Path folder) throws IOException {
        keepPrivate(folder.toAbsolutePath());
        FileChannel file = FileChannel.open(folder.resolve("lock"), CREATE, WRITE);
        if (file.tryLock() == null) {
            file.close();
            throw new IOException("another process is using " + folder);
        }
        return file;
    }

    /** The files hold rows. A folder that its owner has opened to a group alone stays so. */
    private static void keepPrivate(Path folder) throws IOException {
        Durably.createFolder(folder, Durably.PRIVATE_FOLDER);
        if (Files.getPosixFilePermissions(folder).contains(PosixFilePermission.OTHERS_EXECUTE)) {
            try {
                Files.setPosixFilePermissions(folder, Durably.PRIVATE_FOLDER.value());
            } catch (FileSystemException e) {
                LOG.warn("Every local user can read {}, and only its owner can change that: {}", folder, e.getReason());
            }
        }
    }

    private static void listen(Host host, NettyEnv door) throws IOException {
        NodeSpec self = host.self;
        SslContext tls = host.encryption.forListener(self).orElse(null);
        ChannelFuture bound = new ServerBootstrap()
                .group(door.eventLoop())
                .channel(Sockets.serverChannel())
                .option(ChannelOption.SO_REUSEADDR, true)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel accepted) {
                        Sockets.configureLink(accepted);
                        if (tls != null) {
                            accepted.pipeline().addLast(tls.newHandler(accepted.alloc()));
                        }
                        accepted.pipeline().addLast(new Frames(), new InboundHandshake(host));
                    }
                })
                .bind(self.host(), self.port())
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            throw new IOException(
                    self.name() + " cannot listen on " + self.address() + ": "
                            + bound.cause().getMessage(),
                    bound.cause());
        }
    }

    private static void halt(Throwable failure) {
        try {
            if (failure instanceof DiskException) {
                LOG.error("Stopping: {}. Mend or free the disk, and start the node again.", failure.getMessage());
            } else if (failure instanceof VersionException) {
                LOG.error("Stopping: {}.", failure.getMessage());
            } else {
                LOG.error(
                        "Stopping after an unexpected failure. Nothing acknowledged is lost. Start the node again and, unless"
                                + " a setting is named below, report this as a bug.",
                        failure);
            }
        } finally {
            Runtime.getRuntime().halt(FAILED);
        }
    }
}
