package dev.cenotaph.launcher;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.cenotaph.protocol.Json;
import dev.cenotaph.protocol.config.ClusterMap;
import dev.cenotaph.protocol.config.NodeSpec;
import dev.cenotaph.protocol.config.StoreSpec;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Where init puts nodes. Nothing is started, so the addresses are never called. */
class HostChooserTest {
  private static final ClusterMap NEW = new ClusterMap("id", List.of(), List.of());
  private static final String LEDGER = "`stores`: [{`name`: `ledger`, `kind`: `key-value`}], ";
  private static final String BY_NAME =
      """
      `hosts`: [{`address`: `a.example`, `nodes`: [`authority-0`, `ledger-0`]},
                {`address`: `b.example`, `nodes`: [`authority-1`]},
                {`address`: `c.example`, `nodes`: [`authority-2`]}]""";

  @Test
  void aNewClusterOnThreeHostsHasThreeCopiesUnlessTheFileAsksForOne() {
    assertThat(init(hosts(3, 0), NEW).stores())
        .allMatch(store -> store.copies() == (store.primary() == null ? 3 : 1));
    assertThat(init("`copies`: 1, " + hosts(3, 0), NEW).stores()).allMatch(s -> s.copies() == 1);
    assertThat(init(hosts(2, 0), NEW).stores()).allMatch(store -> store.copies() == 1);
    ClusterMap mixed = init("`copies`: {`search`: 1}, " + hosts(3, 0), NEW);
    assertThat(mixed.store("search").copies()).isOne();
    assertThat(mixed.store("ledger").copies()).isEqualTo(3);
  }

  @Test
  void aNewClusterOnFiveHostsHasFiveAuthorityNodesAndAnOldOneKeepsItsThree() {
    assertThat(init(hosts(5, 0), NEW).authority())
        .map(this::host)
        .hasSize(5)
        .doesNotHaveDuplicates();
    assertThat(init("`authority_nodes`: 3, " + hosts(5, 0), NEW).authority()).hasSize(3);

    ClusterMap onFour = init(hosts(4, 0), NEW);
    assertThat(onFour.authority()).hasSize(3);
    assertThat(init(hosts(6, 0), onFour).authority()).isEqualTo(onFour.authority());
  }

  @Test
  void copiesAreOnDifferentHostsAndInAsManyZonesAsThereAre() {
    for (int hosts = 3; hosts <= 9; hosts++) {
      for (int zones = 0; zones <= Math.min(hosts, 4); zones++) {
        for (int shards : List.of(1, 2, 3, 4, 5, 7, 8, 16)) {
          ClusterMap map = init(ledger(shards) + hosts(hosts, zones), NEW);
          for (int shard = 0; shard < shards; shard++) {
            List<NodeSpec> copies = map.copiesOf("ledger", shard);
            String what =
                String.format(Locale.ROOT, "%d hosts, %d zones, %d shards", hosts, zones, shards);
            assertThat(copies).as(what).map(this::host).hasSize(3).doesNotHaveDuplicates();
            assertThat(copies.stream().map(this::zone).distinct())
                .as(what)
                .hasSize(Math.max(1, Math.min(zones, 3)));
          }
        }
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "4, 0, 4, 4",
    "3, 0, 4, 6",
    "6, 3, 4, 6",
    "6, 3, 6, 6",
    "3, 0, 2, 3",
    "7, 3, 100, 102"
  })
  void aStoreGetsMoreNodesThanUsualOnlyIfItsCopiesNeedThem(
      int hosts, int zones, int shards, int nodes) {
    assertThat(init(ledger(shards) + hosts(hosts, zones), NEW).nodesOf("ledger")).hasSize(nodes);
  }

  @Test
  void aNumberOfNodesThatPutsTwoCopiesInAZoneIsRefused() {
    refused(
        ledger(10) + "`nodes`: {`ledger`: 15}, " + hosts(30, 3),
        "two copies of a shard in one zone");
    ClusterMap map = init(ledger(10) + hosts(30, 3), NEW);
    for (int shard = 0; shard < 10; shard++) {
      assertThat(map.copiesOf("ledger", shard)).map(this::zone).hasSize(3).doesNotHaveDuplicates();
    }
  }

  @Test
  void noZoneHoldsAMajorityOfTheAuthority() {
    String lopsided =
        hosts(7, 1)
            .replace("h5.z0.example`, `zone`: `z0", "h5.z1.example`, `zone`: `z1")
            .replace("h6.z0.example`, `zone`: `z0", "h6.z2.example`, `zone`: `z2");
    assertThat(most(init("`authority_nodes`: 3, " + lopsided, NEW).authority(), this::zone))
        .isOne();
    assertThat(most(init("`authority_nodes`: 5, " + lopsided, NEW).authority(), this::zone))
        .isEqualTo(2);
    assertThat(most(init("`authority_nodes`: 5, " + hosts(5, 0), NEW).authority(), this::host))
        .isOne();
  }

  @Test
  void authorityNodesShareNoHostIfAZoneHasAMajorityAnyway() {
    String lopsided =
        hosts(5, 1).replace("h4.z0.example`, `zone`: `z0", "h4.z1.example`, `zone`: `z1");

    assertThat(most(init(lopsided, NEW).authority(), this::host)).isOne();
  }

  @Test
  void theStoresFirstPrimariesAreSpreadOverTheHosts() {
    ClusterMap map = init(hosts(3, 0), NEW);
    List<NodeSpec> primaries =
        map.stores().stream()
            .filter(StoreSpec::mayHaveCopies)
            .map(store -> map.copiesOf(store.name(), 0).get(0))
            .toList();
    assertThat(most(primaries, this::host)).isEqualTo(4);
  }

  @Test
  void theExamplesAreValid() {
    Path examples = Path.of("../../examples/topologies");
    assertThat(Topology.read(examples.resolve("one-machine.json")).places()).hasSize(7);
    ClusterMap map =
        TopologyFile.read(examples.resolve("three-zones.json"), file -> file.placement(NEW))
            .after(NEW, GivenPorts.NONE);
    assertThat(map.nodesOf("ledger")).map(this::host).hasSize(6).doesNotHaveDuplicates();
  }

  @Test
  void aStandbyIsNotOnItsAgentsHost() {
    ClusterMap map =
        init("`stores`: [{`name`: `a`, `kind`: `external`, `standby`: true}], " + hosts(2, 0), NEW);
    assertThat(map.processesOf("a-0")).map(this::host).hasSize(2).doesNotHaveDuplicates();
  }

  @Test
  void nodesStayWhereTheyAreWhenHostsAndStoresAreAdded() {
    ClusterMap first = init(ledger(4) + hosts(3, 0), NEW);
    ClusterMap second =
        init(ledger(4).replace("[", "[{`name`: `new`, `kind`: `blob`}, ") + hosts(6, 0), first);
    assertThat(second.nodes()).containsAll(first.nodes());
    assertThat(second.nodesOf("new"))
        .map(this::host)
        .containsExactlyInAnyOrder("h3.z0.example", "h4.z0.example", "h5.z0.example");
  }

  @Test
  void aNodeIsNeverMovedUnlessTheFileNamesItsNewHost() {
    ClusterMap first = init("`authority_nodes`: 3, " + ledger(1) + hosts(6, 0), NEW);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> init(ledger(1) + hosts(6, 0).replace("h3", "h9"), first))
        .withMessageContaining("ledger-0 has its data on h3.z0.example");
  }

  @Test
  void aClusterWithOneCopyKeepsItUnderAFileThatDoesNotSay() {
    ClusterMap first = init(LEDGER + "`copies`: 1, " + BY_NAME, NEW);
    assertThat(init(LEDGER + BY_NAME, first)).isEqualTo(first);
  }

  @Test
  void raisingKeepsTheFirstCopiesEvenIfTheyShareAHost() {
    ClusterMap first =
        init(ledger(4) + "`copies`: 1, " + BY_NAME.replace("ledger-0", "ledger"), NEW);
    ClusterMap raised =
        init(ledger(4) + "`copies`: 3, " + BY_NAME.replaceAll(", `nodes`: \\[.*?]", ""), first);
    assertThat(raised.nodes()).containsAll(first.nodes());
    for (int shard = 0; shard < 4; shard++) {
      assertThat(raised.copiesOf("ledger", shard))
          .startsWith(first.node("ledger-" + shard))
          .map(this::host)
          .doesNotHaveDuplicates();
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      3 | `copies`: 1                         | only one copy can be raised to three
      3 | `nodes`: {`ledger`: 9}              | only one copy can be raised to three
      1 | `copies`: 3, `nodes`: {`ledger`: 3} | would move shards
      """)
  void noOtherChangeOfCopiesOrNodesIsTaken(int copies, String change, String cause) {
    ClusterMap first = init(ledger(4) + "`copies`: " + copies + ", " + hosts(9, 0), NEW);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> init(ledger(4) + change + ", " + hosts(9, 0), first))
        .withMessageContaining(cause);
  }

  @Test
  void aFileThatCannotBeFollowedIsRefusedWithTheCause() {
    refused(LEDGER + BY_NAME, "places nodes by name, so it must say \"copies\"");
    refused(
        LEDGER + "`copies`: 3, " + BY_NAME.replace("ledger-0", "ledger"),
        "ledger-0 and ledger-1 both hold a copy of shard 0 of ledger, so they cannot both be on a.example");
    refused(LEDGER + "`copies`: 3, " + BY_NAME, "ledger-1 must be on exactly one host");
    refused(LEDGER + "`copies`: 3, " + hosts(2, 0), "do not fit on the 2 hosts");
    refused(ledger(4) + "`nodes`: {`ledger`: 4}, " + hosts(3, 0), "leave it out of \"nodes\"");
    refused(hosts(3, 3).replace(", `zone`: `z2`", ""), "give every host a zone, or none");
    refused("`hosts`: []", "hosts is empty");
  }

  private static void refused(String fields, String cause) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> init(fields, NEW))
        .withMessageContaining(cause);
  }

  private static ClusterMap init(String fields, ClusterMap earlier) {
    byte[] json = ("{" + fields + "}").replace('`', '"').getBytes(StandardCharsets.UTF_8);
    return Json.parse(json, TopologyFile.class).placement(earlier).after(earlier, GivenPorts.NONE);
  }

  private static String ledger(int shards) {
    return LEDGER + "`shards`: {`ledger`: " + shards + "}, ";
  }

  /** Hosts named for their number and zone, dealt into the zones in turn. */
  private static String hosts(int count, int zones) {
    return IntStream.range(0, count)
        .mapToObj(
            host -> {
              String zone = "z" + host % Math.max(zones, 1);
              return String.format(
                  Locale.ROOT,
                  "{`address`: `h%d.%s.example`%s}",
                  host,
                  zone,
                  zones == 0 ? "" : ", `zone`: `" + zone + "`");
            })
        .collect(joining(", ", "`hosts`: [", "]"));
  }

  private String host(NodeSpec node) {
    return URI.create(node.http()).getHost();
  }

  private String zone(NodeSpec node) {
    return host(node).substring(host(node).indexOf('.'));
  }

  private static long most(List<NodeSpec> nodes, Function<NodeSpec, String> place) {
    return Collections.max(nodes.stream().collect(groupingBy(place, counting())).values());
  }
}
