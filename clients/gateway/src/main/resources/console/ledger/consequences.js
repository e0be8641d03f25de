/** What a line of the difference means. @type {[RegExp, string][]} */
const CONSEQUENCES = [
  [/^\+ suspended (\S+): (.*)/, "suspend $1, so that it counts in no policy, and $2"],
  [
    /^\+ organization (\S+) successor: (.*)/,
    "let $2 and a majority replace the keys of $1 after its suspension, and control all its assets",
  ],
  [
    /^\+ organization (\S+) (admin_keys|recovery_key): .*/,
    "give control of the assets of $1 to whoever holds its new keys",
  ],
];

/**
 * Explains a proposal. No sentence states a member's present status, which a proposal cannot tell.
 * @param {Schemas["Proposal"]} proposal
 */
export function describeConsequences({ difference, state, configuration_number }) {
  return listConsequences(difference).map((text) => {
    switch (state) {
      case "applied":
        return `Configuration ${configuration_number} applied this proposal, to ${text}. Members, below, also reflects later updates.`;
      case "stale":
        return `This proposal was never applied. Its purpose was to ${text}.`;
      default:
        return `This proposal would ${text}.`;
    }
  });
}

/**
 * Returns the member's name in each entry that `lines` remove without giving it a new value.
 * @param {string[]} lines @param {RegExp} pattern matches a removed line up to its colon
 */
function listRemovedNames(lines, pattern) {
  return lines.flatMap((line) => {
    const [entry = "", name] = pattern.exec(line) ?? [];
    return name && !lines.some((other) => other.startsWith(`+${entry.slice(1)}`)) ? [name] : [];
  });
}

/** Returns verb phrases. @param {string[]} lines */
function listConsequences(lines) {
  const removedNames = listRemovedNames(lines, /^- organization (\S+):/);
  const removals = removedNames.map(
    (name) => `remove ${name}, so that the records that it guards can never change again`,
  );
  const reinstatements = listRemovedNames(lines, /^- suspended (\S+):/)
    .filter((name) => !removedNames.includes(name))
    .map((name) => `reinstate ${name}, so that it may transact, and counts in policies again`);
  const revocations = listRemovedNames(lines, /^- organization (\S+) successor:/)
    .filter((name) => !removedNames.includes(name))
    .map((name) => `leave ${name} without a successor`);
  const others = lines.flatMap((line) =>
    CONSEQUENCES.flatMap(([pattern, text]) =>
      pattern.test(line) ? line.replace(pattern, text) : [],
    ),
  );
  return [...new Set([...removals, ...reinstatements, ...revocations, ...others])];
}
