package dev.cenotaph.authority.requests;

import static dev.cenotaph.authority.state.FenceState.conflict;

import dev.cenotaph.authority.state.Events;
import dev.cenotaph.authority.state.v1.BrakePolicy;
import dev.cenotaph.authority.state.v1.Event;
import dev.cenotaph.authority.state.v1.Intent;
import dev.cenotaph.authority.state.v1.Outcome;
import dev.cenotaph.authority.state.v1.PolicyChange;
import dev.cenotaph.authority.state.v1.PolicyProposal;
import dev.cenotaph.authority.state.v1.SavedPolicy;
import dev.cenotaph.protocol.config.Grants;
import dev.cenotaph.protocol.config.Role;
import dev.cenotaph.protocol.v1.Token;
import java.util.List;
import java.util.Optional;

/** Keeps the policy of the brakes. One person may tighten it, and it takes two to loosen it. */
final class PolicyLedger {
  private static final String NO_PROPOSAL = "No proposal with this id is open";

  private final RequestDesk.Host host;
  private SavedPolicy saved;

  PolicyLedger(SavedPolicy saved, RequestDesk.Host host) {
    this.saved = saved;
    this.host = host;
  }

  SavedPolicy saved() {
    return saved;
  }

  BrakePolicy inForce() {
    return saved.getInForce();
  }

  /** The outcome has the number of a proposal, or 0 if the policy is in force. */
  Outcome.Builder set(PolicyChange change, Intent intent) {
    BrakePolicy wanted = changed(change);
    if (Policies.strictest(wanted, inForce()).equals(wanted)) {
      if (inForce().equals(Policies.NONE) && !wanted.equals(Policies.NONE)) {
        saved = saved.toBuilder().setLacksSecondPerson(operators(change) < 2).build();
      }
      tighten(wanted, intent);
      return Outcome.newBuilder();
    }
    PolicyProposal open = saved.getProposal();
    if (!saved.hasProposal() || !open.getPolicy().equals(wanted)) {
      return propose(wanted, intent);
    }
    return host.people().objection(open.getBy(), intent.getBy()).isPresent()
        ? Outcome.newBuilder().setNumber(open.getNumber())
        : approve(open.getNumber(), intent);
  }

  /** Takes over whatever is stricter in another policy. */
  void tighten(BrakePolicy other, Intent intent) {
    BrakePolicy next = Policies.strictest(inForce(), other);
    if (!next.equals(inForce())) {
      saved = saved.toBuilder().setInForce(next).clearProposal().build();
      host.events().add(Policies.event("policy_set", next, intent));
    }
  }

  Outcome.Builder approve(long number, Intent intent) {
    PolicyProposal open = saved.getProposal();
    if (!saved.hasProposal() || open.getNumber() != number) {
      return conflict(NO_PROPOSAL);
    }
    Optional<String> objection = host.people().objection(open.getBy(), intent.getBy());
    if (objection.isPresent()) {
      return conflict(objection.get());
    }
    saved =
        saved.toBuilder()
            .setInForce(open.getPolicy())
            .clearLoneOperators()
            .clearProposal()
            .clearLacksSecondPerson()
            .build();
    host.events().add(event("policy_set", open, intent).putDetails("proposed_by", open.getBy()));
    return Outcome.newBuilder();
  }

  Outcome.Builder withdraw(long number, Intent intent) {
    if (!saved.hasProposal() || saved.getProposal().getNumber() != number) {
      return conflict(NO_PROPOSAL);
    }
    host.events().add(event("policy_proposal_withdrawn", saved.getProposal(), intent));
    saved = saved.toBuilder().clearProposal().build();
    return Outcome.newBuilder();
  }

  /** Takes note of a new operator's token, and says whether it counts as its creator. */
  boolean admitOperator() {
    boolean second = saved.getLacksSecondPerson();
    saved = saved.toBuilder().clearLacksSecondPerson().build();
    return !second && !inForce().equals(Policies.NONE);
  }

  /**
   * A grace period guards nothing if nobody else can cancel. So if a revocation leaves one person,
   * their requests need an approval.
   */
  void operatorRevoked(List<String> tokensLeft, Intent intent) {
    List<String> people = tokensLeft.stream().map(host.people()::behind).distinct().toList();
    if (host.atLevel5() && people.size() == 1 && !inForce().equals(Policies.NONE)) {
      leftAlone(people.get(0), intent);
    }
  }

  void leftAlone(String person, Intent intent) {
    if (!saved.getLoneOperatorsList().contains(person)) {
      saved = saved.toBuilder().addLoneOperators(person).clearLacksSecondPerson().build();
      host.events().add(Events.of("operator_left_alone", intent).putDetails("name", person));
    }
  }

  boolean isLone(String token) {
    return saved.getLoneOperatorsCount() > 0
        && saved.getLoneOperatorsList().contains(host.people().behind(token));
  }

  /** Whoever has approved something is there to cancel everyone else's requests. */
  void approvedBy(String token) {
    List<String> still = isLone(token) ? List.of(host.people().behind(token)) : List.of();
    saved = saved.toBuilder().clearLoneOperators().addAllLoneOperators(still).build();
  }

  /** The proposal may have been withdrawn, or the second token made, in commands that are lost. */
  void recovered(long number) {
    saved = saved.toBuilder().clearProposal().clearLacksSecondPerson().setProposals(number).build();
  }

  private Outcome.Builder propose(BrakePolicy wanted, Intent intent) {
    PolicyProposal proposal =
        PolicyProposal.newBuilder()
            .setNumber(saved.getProposals() + 1)
            .setPolicy(wanted)
            .setBy(intent.getBy())
            .setAtMs(intent.getAtMs())
            .build();
    saved = saved.toBuilder().setProposal(proposal).setProposals(proposal.getNumber()).build();
    host.events().add(event("policy_proposed", proposal, intent));
    return Outcome.newBuilder().setNumber(proposal.getNumber());
  }

  private BrakePolicy changed(PolicyChange change) {
    BrakePolicy.Builder next = inForce().toBuilder();
    if (change.hasGraceS()) {
      next.setGraceS(change.getGraceS());
    }
    if (change.hasApproveAbove()) {
      next.setApproveAbove(change.getApproveAbove());
    } else if (change.getNoApproval()) {
      next.clearApproveAbove();
    }
    return next.build();
  }

  private long operators(PolicyChange change) {
    return Grants.merge(change.getConfiguredList(), host.tokens().tokenList()).stream()
        .filter(token -> token.getRevokedIn() == 0 && token.getRole().equals(Role.OPERATOR.name()))
        .map(Token::getName)
        .map(host.people()::behind)
        .distinct()
        .count();
  }

  private static Event.Builder event(String type, PolicyProposal proposal, Intent intent) {
    return Policies.event(type, proposal.getPolicy(), intent)
        .putDetails("proposal_id", BrakeBook.proposalId(proposal.getNumber()));
  }
}
