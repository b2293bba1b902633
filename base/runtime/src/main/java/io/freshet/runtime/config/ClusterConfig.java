package io.freshet.runtime.config;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.exc.ValueInstantiationException;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.freshet.core.Versions;
import io.freshet.runtime.real.Durably;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The cluster file, {@code cluster.json}, with the latest {@link Membership} that has been heard of.
 *
 * @param version the file's format, {@link #VERSION}
 * @param secret what nodes prove to each other before they talk
 * @param allowFaults whether nodes obey {@code freshet fault}
 * @param settings the {@link ClusterSetting}s that have been given, as they were written
 * @param layout null if the nodes were listed by {@code freshet up} or by hand
 * @param epoch how many times the nodes have changed since the cluster began
 * @param shards may be null until the first change; see {@link #shardMap}
 * @param moves see {@link Membership}
 * @param restores see {@link Membership}
 * @param clusterVersion see {@link Membership}
 * @param appliedMachines see {@link Membership}. Its name in the file is all that 0.4.0 prints when it refuses that.
 */
public record ClusterConfig(
        int version,
        String secret,
        boolean allowFaults,
        Map<String, String> settings,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Blueprint layout,
        long epoch,
        List<NodeSpec> nodes,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable ShardMap shards,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long moves,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long restores,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer clusterVersion,

        @JsonInclude(JsonInclude.Include.NON_NULL) @JsonProperty("applied machines, since version 6") @Nullable
        List<Blueprint.Pool> appliedMachines) {
    /** The format that this build reads and writes. */
    public static final int VERSION = 1;

    /** The file's name in a cluster's folder. */
    public static final String FILE_NAME = "cluster.json";

    public static final int USUAL_VOTERS = 3;

    /** A group of so many outlasts the loss of any two. */
    public static final int MOST_VOTERS = 5;

    private static final int CAPTURED_REPLICAS = 2;

    /** Checks what a hand-written cluster file can get wrong. */
    public ClusterConfig {
        require(version == VERSION, "version must be " + VERSION + ", not " + version);
        require(secret != null && !secret.isEmpty(), "the secret is missing");
        require(nodes != null || layout != null, "the list of nodes is missing");
        nodes = nodes == null ? List.of() : nodes;
        Set<String> names = new HashSet<>();
        for (NodeSpec node : nodes) {
            require(names.add(node.name()), "two nodes are named " + node.name());
        }
        settings = settings == null ? Map.of() : Collections.unmodifiableMap(new TreeMap<>(settings));
        nodes = List.copyOf(nodes);
        clusterVersion = Objects.equals(clusterVersion, Versions.FIRST) ? null : clusterVersion;
        appliedMachines = clusterVersion == null ? null : appliedMachines;
    }

    /** A new cluster's file. */
    public ClusterConfig(
            int version, String secret, boolean allowFaults, Map<String, String> settings, List<NodeSpec> nodes) {
        this(
                version,
                secret,
                allowFaults,
                settings,
                null,
                0,
                nodes,
                null,
                null,
                null,
                Versions.OF_THIS_BUILD.newest(),
                null);
    }

    /** A cluster of these nodes with a new secret, no settings, and faults forbidden. */
    public static ClusterConfig of(List<NodeSpec> nodes) {
        byte[] secret = new byte[32];
        Secrets.RANDOM.nextBytes(secret);
        return new ClusterConfig(VERSION, HexFormat.of().formatHex(secret), false, Map.of(), nodes).withFirstShardMap();
    }

    /** Reads a cluster file. The exception's message is one line that says what is wrong with it. */
    public static ClusterConfig load(Path file) throws IOException {
        return parse(Files.readAllBytes(file), file.toString());
    }

    /** The same, for the content of a file of this name. */
    public static ClusterConfig parse(byte[] content, String file) throws IOException {
        try {
            ClusterConfig config = json().readValue(content, ClusterConfig.class);
            if (config == null) {
                throw new IOException("it holds no object");
            }
            return config;
        } catch (IOException e) {
            int version = e instanceof UnrecognizedPropertyException ? clusterVersionIn(content) : Versions.FIRST;
            if (version > Versions.OF_THIS_BUILD.newest()) {
                throw new IOException(
                        file + ": " + new VersionException(version, Versions.OF_THIS_BUILD).getMessage(), e);
            }
            throw new IOException(
                    file + " is not a valid cluster file: " + problem(e).replaceAll("\\s+", " "), e);
        }
    }

    private static int clusterVersionIn(byte[] content) {
        try {
            return json().readTree(content).path("cluster_version").asInt(Versions.FIRST);
        } catch (IOException e) {
            return Versions.FIRST;
        }
    }

    private static String problem(IOException failure) {
        if (failure instanceof ValueInstantiationException && failure.getCause() != null) {
            return String.valueOf(failure.getCause().getMessage());
        }
        if (failure instanceof JsonProcessingException syntax && syntax.getLocation() != null) {
            String what = syntax instanceof UnrecognizedPropertyException unknown
                    ? "there is no field \"" + unknown.getPropertyName() + "\""
                    : syntax.getOriginalMessage();
            return "line " + syntax.getLocation().getLineNr() + ": " + what;
        }
        return String.valueOf(failure.getMessage());
    }

    /** Replaces the file atomically and durably. Only its owner can read it, because it holds the secret. */
    public void save(Path file) throws IOException {
        Durably.writePrivately(file, toJson());
    }

    public byte[] toJson() throws IOException {
        return json().writeValueAsBytes(this);
    }

    /**
     * This cluster with faults allowed or forbidden. Allowing them lets drills and the checker cut, pause, lag and kill nodes
     * without root; there is no gain to measure. It is off by default because whoever has the cluster file can then stall
     * views with one command. Turn it on only for a trial cluster. See journal/fault-checker.md.
     */
    public ClusterConfig withAllowFaults(boolean allowed) {
        return new ClusterConfig(
                version,
                secret,
                allowed,
                settings,
                layout,
                epoch,
                nodes,
                shards,
                moves,
                restores,
                clusterVersion,
                appliedMachines);
    }

    /** This cluster with other nodes. */
    public ClusterConfig withNodes(List<NodeSpec> newNodes) {
        return new ClusterConfig(
                version,
                secret,
                allowFaults,
                settings,
                layout,
                epoch,
                newNodes,
                shards,
                moves,
                restores,
                clusterVersion,
                appliedMachines);
    }

    /** This cluster with the nodes of another epoch. */
    public ClusterConfig with(Membership membership) {
        return new ClusterConfig(
                version,
                secret,
                allowFaults,
                settings,
                layout,
                membership.epoch(),
                membership.nodes(),
                membership.shards(),
                membership.moves(),
                membership.restores(),
                membership.clusterVersion(),
                membership.appliedMachines());
    }

    /** The nodes and their epoch. */
    public Membership membership() {
        return new Membership(epoch, nodes, shardMap(), moves, restores, clusterVersion, appliedMachines);
    }

    /** The cluster version, as of this epoch. A process may know of a higher one: see {@link SpokenVersion}. */
    public int spokenVersion() {
        return Objects.requireNonNullElse(clusterVersion, Versions.FIRST);
    }

    /** This cluster at another cluster version, for a file that no running node will read. */
    public ClusterConfig atVersion(int spoken) {
        return with(new Membership(epoch, nodes, shardMap(), moves, restores, spoken, appliedMachines));
    }

    /** This cluster with another wish for its machines and nodes. */
    public ClusterConfig withLayout(Blueprint wanted) {
        return new ClusterConfig(
                version,
                secret,
                allowFaults,
                settings,
                wanted,
                epoch,
                nodes,
                shards,
                moves,
                restores,
                clusterVersion,
                appliedMachines);
    }

    /** Whether {@code freshet up} runs every node on this machine, and no agent does. */
    public boolean runsInOneFolder() {
        return layout == null && nodes.stream().allMatch(node -> node.host().equals("127.0.0.1"));
    }

    /** This cluster with one setting added or changed. */
    public ClusterConfig withSetting(String name, Object value) {
        Map<String, String> changed = new TreeMap<>(settings);
        changed.put(name, value.toString());
        return withSettings(changed);
    }

    /** This cluster with these settings, and no others. */
    public ClusterConfig withSettings(Map<String, String> changed) {
        return new ClusterConfig(
                version,
                secret,
                allowFaults,
                changed,
                layout,
                epoch,
                nodes,
                shards,
                moves,
                restores,
                clusterVersion,
                appliedMachines);
    }

    /** This cluster as founded now. That is a third opinion, if its machines' clocks disagree when it first starts. */
    public ClusterConfig foundedNow() {
        return withSetting(ClusterSetting.HISTORY_FOUNDED.name(), Instant.now().getEpochSecond())
                .withFirstShardMap()
                .withLayoutApplied();
    }

    /** Whether a cluster with this file begins only on an operator's order. */
    public boolean needsFounding() {
        return get(ClusterSetting.HISTORY_FOUNDED) == ClusterSetting.FOUNDED_ON_ORDER;
    }

    /** This cluster, which has yet to start, with its layout's machines taken as applied. */
    public ClusterConfig withLayoutApplied() {
        return new ClusterConfig(
                version,
                secret,
                allowFaults,
                settings,
                layout,
                epoch,
                nodes,
                shards,
                moves,
                restores,
                clusterVersion,
                layout == null ? null : layout.machines());
    }

    /** This cluster, which has yet to start, with the map that suits its nodes. */
    public ClusterConfig withFirstShardMap() {
        return new ClusterConfig(
                version,
                secret,
                allowFaults,
                settings,
                layout,
                epoch,
                nodes,
                ShardMap.gathering(nodes),
                moves,
                restores,
                clusterVersion,
                appliedMachines);
    }

    /** A setting's value, or its default. */
    public <T> T get(ClusterSetting<T> setting) {
        return setting.read(settings.get(setting.name()));
    }

    /**
     * This cluster, if all its settings exist and have values that they allow. Whatever takes settings from a user or
     * starts nodes calls it. Reading a file doesn't, so that a cluster can still be stopped after a bad edit.
     */
    public ClusterConfig checked() {
        settings.forEach((name, value) -> ClusterSetting.check(name, value, this));
        return this;
    }

    /** The node of this name, if there is one. */
    public Optional<NodeSpec> find(String name) {
        return nodes.stream().filter(node -> node.name().equals(name)).findFirst();
    }

    /** The node of this name, which must exist. */
    public NodeSpec node(String name) {
        return find(name).orElseThrow(() -> new IllegalArgumentException("the cluster has no node named " + name));
    }

    /** Whether the node is a member that is not draining, and so may be given new work. */
    public boolean isActive(String name) {
        return find(name).filter(node -> !node.draining()).isPresent();
    }

    /** The nodes with this role that may be given new work. */
    public List<NodeSpec> active(Role role) {
        return nodes.stream()
                .filter(node -> node.role() == role && !node.draining())
                .toList();
    }

    /** How many of one machine's workers its memory is planned for. */
    public int workersAtWork() {
        return get(ClusterSetting.WORKER_CORES) == 0 ? NodeSpec.WORKERS_AT_WORK : Integer.MAX_VALUE;
    }

    /** The sources that the cluster began with. Unlike {@link #sources}, they are the same in every epoch. */
    public List<String> foundingSources() {
        return withNodes(nodes.stream().filter(node -> node.joined() == 0).toList())
                .sources();
    }

    /** The names of the nodes with this role, in the file's order, draining ones too. */
    public List<String> names(Role role) {
        return namesWhere(node -> node.role() == role);
    }

    /** The sources' names, in alphabetical order. */
    public List<String> sources() {
        return nodes.stream()
                .map(NodeSpec::source)
                .filter(Objects::nonNull)
                .distinct()
                .sorted()
                .toList();
    }

    /** Whether the source has nodes of its own. Any other is captured from PostgreSQL, by the capture nodes. */
    public boolean isBuiltIn(String source) {
        return nodes.stream().anyMatch(node -> source.equals(node.source()));
    }

    /** The names of a source's voters. */
    public List<String> sourceVoters(String source) {
        return isBuiltIn(source)
                ? namesWhere(node -> node.role() == Role.SOURCE && source.equals(node.source()))
                : captureNodes(source);
    }

    /** How many groups of capture nodes the followed sources are spread over. It never changes. */
    public int captureGroups() {
        return captureShards().size();
    }

    /** Readers know a source only by its name, so that decides. Names that end in consecutive digits take the groups in turn. */
    private List<String> captureNodes(String source) {
        List<Integer> shards = captureShards();
        int shard = shards.isEmpty() ? 0 : shards.get(Math.floorMod(source.hashCode(), shards.size()));
        return namesWhere(node -> node.role() == Role.CAPTURE && node.shard() == shard);
    }

    private List<Integer> captureShards() {
        return nodes.stream()
                .filter(node -> node.role() == Role.CAPTURE)
                .map(NodeSpec::shard)
                .distinct()
                .sorted()
                .toList();
    }

    /** The names of a source's replicas. */
    public List<String> replicas(String source) {
        if (isBuiltIn(source)) {
            return namesWhere(node -> node.role() == Role.REPLICA && source.equals(node.source()));
        }
        List<String> hosts = new ArrayList<>(
                captureNodes(source).stream().limit(USUAL_VOTERS).toList());
        Collections.rotate(hosts, Math.floorDiv(source.hashCode(), Math.max(1, captureGroups())));
        return hosts.stream().limit(CAPTURED_REPLICAS).toList();
    }

    /** Which shard of the view store has each view. */
    public ShardMap shardMap() {
        return shards == null ? ShardMap.founding(nodes) : shards;
    }

    /** The names of a store shard's voters. */
    public List<String> storeVoters(int shard) {
        return namesWhere(node -> node.role() == Role.STORE && node.shard() == shard);
    }

    /** How many voters each replicated group has. */
    public int votersPerGroup() {
        return names(Role.CONTROLLER).size();
    }

    /** The names of the voters in the same replicated group as this voter, itself included. */
    public List<String> groupOf(NodeSpec voter) {
        return namesWhere(node -> node.group().equals(voter.group()));
    }

    /** Leaves out the secret and the settings, so that they never reach a log. */
    @Override
    public String toString() {
        return "cluster of " + namesWhere(_ -> true);
    }

    private List<String> namesWhere(Predicate<NodeSpec> test) {
        return nodes.stream().filter(test).map(NodeSpec::name).toList();
    }

    private static ObjectMapper json() {
        return JsonMapper.builder()
                .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
                .enable(SerializationFeature.INDENT_OUTPUT)
                .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
                .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
                .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
                .build();
    }

    private static void require(boolean condition, String problem) {
        if (!condition) {
            throw new IllegalArgumentException(problem);
        }
    }

    private static final class Secrets {
        static final SecureRandom RANDOM = new SecureRandom();
    }
}
