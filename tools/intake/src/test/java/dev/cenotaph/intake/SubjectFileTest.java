package dev.cenotaph.intake;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import dev.cenotaph.intake.SubjectFile.Entry;
import dev.cenotaph.intake.SubjectFile.Hints;
import dev.cenotaph.intake.SubjectFile.Remark;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class SubjectFileTest {
  static SubjectFile read(String text) {
    return read(text, Hints.NONE);
  }

  /** Says yes to the file's questions, which {@link QuestionsTest} is about. */
  static SubjectFile read(String text, Hints hints) {
    String word = SubjectFile.parse(text.getBytes(UTF_8), 100_000, hints).confirmation();
    return SubjectFile.parse(text.getBytes(UTF_8), 100_000, hints.confirming(word));
  }

  static List<String> subjects(String text) {
    SubjectFile file = read(text);
    assertThat(file.flaws()).isEmpty();
    return file.entries().stream().map(Entry::subject).toList();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "007\ncus-2",
        "\uFEFF007\r\n\r\n  cus-2\u00A0\r\n",
        "\"007\"\r\"cus-2\"\r",
        "\uFEFFSUBJECT\n007\nSubject\ncus-2\n",
        "ticket,subject\nT-1,007\n,\nT-2, cus-2 \n",
        "Name;Subject;Note\r\n\"Lee; Ann\";007;\"two\r\nlines\"\r\n;;\r\nBo;\"cus-2\"\r\n",
        "Agent,\"Case\nnumber\",subject,Done\r\nann,1001,007,\r\nbob,1002,cus-2,\r\n",
        "\"Subject\r\nID\";\"Case\nnumber\"\n007;1\ncus-2;2",
        "ticket,subject,name,date\nT-1,007,\"Ann\nLee\",2027-01-02\nT-2,cus-2,Bo,2027-01-03",
        "ticket,name,subject,date,by\nT-1,\"Ann\nLee\",007,2027-01-02,x\nT-2,Bo,cus-2,2027-01-03,x",
        "ticket,subject\n#11,007\n#12,cus-2",
        "subject,scope\n007,total\ncus-2,total",
        "Name,subject\nTotal,=\"007\"\nBo,cus-2",
        "note\tsubject\n\t007\na, b\tcus-2\n",
        "Requests for \"January,,\nExported:,2027-01-05,\n,,\nsubject,ticket,\n007,T,\ncus-2,T,",
        "Requests\n\nSubject ID\n007\ncus-2",
        "sep=|\r\nsubject|ticket\r\n007|T1\r\ncus-2|T2\r\n",
        "Subject ID,Customer name,Email\n007,Ann,a@example.test\ncus-2,Bo,b@example.test",
        "sep=;\nsubject;ticket\n=\"007\";T\n\uFEFFsubject;ticket\ncus-2;T",
        "\"subject\",\"erasure_id\"\n\"'007\",\"1\"\n\"cus-2\",\"2\""
      })
  void everyFormGivesTheSameSubjects(String text) {
    assertThat(subjects(text)).containsExactly("007", "cus-2");
  }

  @Test
  void idsStayText() {
    assertThat(subjects("../x\n=\"a,b\"\nsubject-1\n=1+1\na\"b\n1e5\n10.0.0.1\n=\"1.23E+11\""))
        .containsExactly("../x", "a,b", "subject-1", "=1+1", "a\"b", "1e5", "10.0.0.1", "1.23E+11");
    assertThat(subjects("ann\nbob\nAnn")).containsExactly("ann", "bob", "Ann");
    assertThat(subjects("1\n2\n3")).hasSize(3);
    assertThat(subjects("subject,n\nauth0|12345,1\n=\"7;8\",2"))
        .containsExactly("auth0|12345", "7;8");
    assertThat(subjects("2\n90\n1042\n58211")).hasSize(4);
    assertThat(subjects("Firm,subject_id\nTotal Oil,cus-1\nAcme,ann\nBo,bob")).hasSize(3);
    assertThat(subjects("4000123412341230\n4000123412341231")).hasSize(2);
  }

  @Test
  void linesAreCountedAsAnEditorDoes() {
    SubjectFile file = read("A title\nsubject,note\na,\"x\ny\"\n\nb,\na,");
    assertThat(file.entries())
        .containsExactly(new Entry(3, "a", null), new Entry(6, "b", null), new Entry(7, "a", 3));
    assertThat(file.notes()).extracting(Remark::line).containsExactly(1, 2);
  }

  static Stream<Arguments> flawed() {
    return Stream.of(
        arguments("a1\nb c", 2, "no space"),
        arguments("subject,n\na,1\n1.23E+11,2", 3, "shortened"),
        arguments("subject;n\n1,23457E+11;2", 2, "shortened"),
        arguments("subject\n1042.0", 2, "reformatted"),
        arguments("subject\n3-Mar", 2, "date"),
        arguments("subject\n#N/A", 2, "missing"),
        arguments("```csv\nsubject,n\na,1\n```", 4, "border"),
        arguments("```csv\nn,subject\n1,a\n```", 4, "border"),
        arguments("ticket,subject\nT-1,cus-1\n#T-2,cus-2", 3, "commented out"),
        arguments("subject\n'007", 2, "apostrophe"),
        arguments("subject\n4000123412341230", 2, "15th"),
        arguments("customer_id\nann\nbob", 1, "heading"),
        arguments("Kundennummer\n1001", 1, "heading"),
        arguments("kunde\n1001\n1002", 1, "heading"),
        arguments("email_address\npat@example.test\nkim@example.test", 1, "heading"),
        arguments("emailAddress\npat@example.test", 1, "heading"),
        arguments("courriel\npat@example.test", 1, "heading"),
        arguments("external_user_id\nann\nbob", 1, "heading"),
        arguments("subject:ticket\ncus-1:T1", 1, "heading"),
        arguments("kunde~fall\ncus-1~T1", 1, "heading"),
        arguments("cus-1|T1\ncus-2|T2", 1, "several columns"),
        arguments("subject\ncus-1|T1", 2, "several columns"),
        arguments("Case,Customer ID\n11,cus-2\n12,cus-3", 1, "--column"),
        arguments("Case,Subject,Customer ID\n11,gdpr,cus-2\n12,art17,cus-3", 1, "Customer ID"),
        arguments("Case,Subject,Kunde\n11,GDPR,cus-2", 2, "title of a message"),
        arguments("subject,rows\na,1\nTotal,1", 3, "total"),
        arguments("a1\na2,T-2", 2, "several columns"),
        arguments("subject\na;b", 2, "several columns"),
        arguments("cus-1\nsubject\ncus-2", 1, "above the header"),
        arguments("T-1,cus-1\nticket,subject\nT-2,cus-2", 1, "above the header"),
        arguments("anna@example.test\nsubject\ntom@example.test", 1, "above the header"),
        arguments("anna\nsubject\ntom\nzoe", 1, "above the header"),
        arguments("Anna\nsubject\nTom\nZoe", 1, "above the header"),
        arguments("Name,subject\nAnn Lee,3001\nBob Ray,3002\nTotal,6003", 4, "total"),
        arguments("Name,subject\nAnn,3001\nAnn Count,1\nBob,3002", 3, "total"),
        arguments("Nimi,subject\nAnn,3001\nBob,3002\nYhteensä,6003", 4, "total"),
        arguments("subject\ncus-1\ncus-7\n2", 4, "count"),
        arguments("Name,subject\nAnn,3001\nBob,3002\nTotal customers,17", 4, "total"),
        arguments("Alue,subject\nDE,3201\nDE,3205\nYhteensä DE,2\nFR,3301", 4, "count"),
        arguments("erasure_id,subject\n11,3401\n12,3405\nTotal,55", 4, "total"),
        arguments("cus-501\nticket,subject_id\nT-1,cus-503", 1, "above the header"),
        arguments("subject_id,fall\n6001,7001\nfall,asiakas\n7003,6003", 3, "second"),
        arguments("subject_id,n\n6001,7001\n6002,7002\nasia,asiakas\n7003,6003", 4, "second"),
        arguments("Cases,subject,Notes\n4100,4001,\n4101,4102,4002,", 3, "4 cells"),
        arguments("Case,subject,Order\n1,4001,776\n4002,777", 3, "2 cells"),
        arguments("kunde\nann\nbob", 1, "heading"),
        arguments("subject\nMar-27", 2, "date"),
        arguments("subject\n#SPILL!", 2, "missing"),
        arguments("subject\n\\N", 2, "missing"),
        arguments("subject\n'cus-1'", 2, "apostrophe"),
        arguments("subject,n\na," + (",".repeat(99_999) + "\"\n\"").repeat(3), 2, "250,000"),
        arguments("subject,Subject\na,b", 1, "more than one"),
        arguments("name,subject\nLee,Ann,cus-1", 2, "3 cells"),
        arguments("name,subject\nAnn,", 2, "empty"),
        arguments("subject,ticket\na;T-1", 2, "another delimiter"),
        arguments("subject,case\na,1\ncase,subject\n2,b", 3, "second"),
        arguments("subject,note\na,x\nb,\"open\nc,y", 3, "quotes"),
        arguments("subject\tnote\ncus-9\t\"\ncus-10\t\"", 3, "inside the quotes"),
        arguments("subject,note\ncus-1,\"urgent\ncus-3,screen 24\"", 3, "inside the quotes"),
        arguments("note,subject\n\",ann@example.test\n\",bo@example.test", 2, "inside the quotes"),
        arguments("ticket,subject\n9001,\"70101;70102\"\n9002,70103", 2, "several ids"),
        arguments("ticket;subject\n9001;ann,bob", 2, "several ids"),
        arguments("ticket,subject\n9001,cus-9|cus-1042", 2, "several ids"),
        arguments("ticket,subject\n9001,a@example.test|bo@example.test", 2, "several ids"),
        arguments("subject\n\"70101;70102\"", 2, "several ids"),
        arguments("n,subject,m,k\n1,cus-1,\"\n\",cus-2", 3, "inside the quotes"),
        arguments("subject,note\nann,\"\nbob,\"", 3, "--multiline-cells"),
        arguments(
            "subject,erasure_id,state\n7001,1,complete\nline,subject,erasure_id\n1,7002,2\n2,7003,3",
            3,
            "second"),
        arguments(
            "subject\r\n1042\r\n1043\r\n1057\r\n\r\nInvoice_ID\r\n7700\r\n", 6, "second heading"),
        arguments("cus-1\nKEEP\ncus-2", 2, "second heading"),
        arguments("ann\nWithdrawn:\nbob", 2, "colon"),
        arguments("1042\n1043\nSheet2\n7700", 3, "second heading"),
        arguments("Column1\ncus-1\ncus-2\ncus-3", 1, "unlike"),
        arguments("subject id,n\ncus-1,1\nInvoices,2027\ncus-2,2", 3, "second heading"),
        arguments("\uFEFF5310\r\n104\uFEFF27\r\n8812", 2, "byte-order mark"),
        arguments("subject,note\ncus-1,late\uFEFFcus-2", 2, "byte-order mark"),
        arguments("No,Name\ncus-1,Ann Lee\nName,Subject ID\nCy Young,cus-3", 2, "above the header"),
        arguments("Ann Lee;1041\nName,Subject ID\nCy Young,1043", 1, "above the header"),
        arguments("{\"id\":\"cus-1\"}", 1, "JSON"),
        arguments("subject,erasure_id,state\na,h1,cancelled", 2, "cancelled"));
  }

  @ParameterizedTest
  @MethodSource("flawed")
  void aFlawIsNamedByLineAndLeavesNothingToErase(String text, int line, String cause) {
    SubjectFile file = read(text);
    assertThat(file.entries()).isEmpty();
    assertThat(file.flaws()).extracting(Remark::line).containsExactly(line);
    assertThat(file.flaws().get(0).text()).contains(cause);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '#',
      value = {
        "Case,Subject,Customer ID/11,GDPR,a|1/12,Delete,Bo # customer id",
        "Export/Kunde;Fall/a|1;11/Bo;12                   # Kunde",
        "user_id/a|1/Bo                                   # user_id",
        "Subject,Email/a|1,a@example.test/Bo,             # subject"
      })
  void theOperatorNamesTheColumn(String lines, String column) {
    SubjectFile file = read(lines.replace('/', '\n'), new Hints(column, false, List.of(), null));
    assertThat(file.entries()).extracting(Entry::subject).containsExactly("a|1", "Bo");
  }

  @Test
  void aCellWithALineThatCouldBeARowIsTakenOnlyOnTheOperatorsWord() {
    String text = "subject,address\n1001,\"Flat 2\n12, High Street\"";
    assertThat(read(text).flaws()).extracting(Remark::line).containsExactly(3);

    SubjectFile file = read(text, new Hints(null, true, List.of(), null));
    assertThat(file.entries()).extracting(Entry::subject).containsExactly("1001");
    assertThat(file.notes()).extracting(Remark::line).contains(3);
  }

  @Test
  void theOperatorsWordDoesNotPassALineWhoseIdIsLikeTheOthers() {
    String text = "subject,note\ncus-1,\"urgent\na@example.test,x\ncus-3,screen 24\"";

    assertThat(read(text).flaws()).extracting(Remark::line).containsExactly(3, 4);
    assertThat(read(text, new Hints(null, true, List.of(), null)).flaws())
        .extracting(Remark::line)
        .containsExactly(4);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"(null)", "[NULL]", "<null>", "<NA>", "(blank)", "#N/B", "Err:502", "NaT"})
  void aMarkForAMissingValueIsNoId(String mark) {
    assertThat(read("subject\n" + mark).flaws())
        .singleElement()
        .extracting(Remark::text)
        .asString()
        .contains("missing value");
  }

  @Test
  void everyOneOfManyHeadingsIsNamed() {
    assertThat(read("subject\nNorth\n1041\nSouth\n1042\nEast\n1043\nWest\n1044").flaws())
        .extracting(Remark::line)
        .containsExactly(2, 4, 6, 8);
  }

  @Test
  void idsThatDifferAreTakenIfTheyAreMarkedExportedOrRandom() {
    assertThat(subjects("cus-1\n=\"ann\"\ncus-2\ncus-3")).hasSize(4);
    assertThat(subjects("subject,erasure_id\ncus-1,1\nann,h2\ncus-2,3\ncus-3,4")).hasSize(4);
    assertThat(subjects("a3f09c\n481920\n77be01\nc0ffe3")).hasSize(4);
    assertThat(
            subjects(
                "V1StGXR8aZ5jdHi6BxmyT\nV2StGXR8-Z5jdHi6BxmyT\nV3StGXR8aZ5jdHi6BxmyT\nV4StGXR8aZ5jdHi6BxmyT"))
        .hasSize(4);
    assertThat(subjects("\uFEFF\"\uFEFFsubject\"\n104\n\uFEFF27\uFEFF"))
        .containsExactly("104", "27");
  }

  @Test
  void aNamedColumnThatIsMissingLeavesNothingToErase() {
    SubjectFile file = read("subject\ncus-1", new Hints("customer", false, List.of(), null));
    assertThat(file.entries()).isEmpty();
    assertThat(file.flaws()).containsExactly(new Remark(1, "no column is named \"customer\""));
  }

  @Test
  void whatIsNotAShortEnoughTextIsRefusedWhole() {
    assertThatThrownBy(() -> SubjectFile.parse("a\n".getBytes(UTF_16), 9, Hints.NONE))
        .hasMessageContaining("CSV UTF-8");
    assertThatThrownBy(() -> SubjectFile.parse("a\nb\nc".getBytes(UTF_8), 2, Hints.NONE))
        .hasMessageContaining("2 lines");
    assertThatThrownBy(() -> read("subject" + ",7".repeat(200_000)))
        .hasMessageContaining("Line 1 has more than");
  }

  @Test
  @Timeout(60)
  void aWideHeaderIsNotReadAgainForEachRow() {
    String rows = IntStream.range(0, 99_000).mapToObj(i -> "\ncus-" + i).collect(joining());
    assertThat(subjects("subject id" + ",x".repeat(100_000) + rows)).hasSize(99_000);
  }
}
