// Draws status.json and changes.json. Everything from the cluster is set as text, never as markup.
const REFRESH_MS = 5000;
const GIVE_UP_MS = 30000;
const WRITES_REFRESH_MS = 30000;
const HOUR_SECONDS = 3600;
const TICK_SECONDS = { 1: 600, 24: 3 * HOUR_SECONDS, 168: 24 * HOUR_SECONDS };

let status = null;
let hoursChosen = null;

const byId = (id) => document.getElementById(id);
const seconds = (clusterTime) => parseInt(clusterTime, 10);
// A typed time means the end of its second, so a span's last second counts only if all of it is there.
const lastWholeSecond = (clusterTime) => seconds(clusterTime) - (clusterTime.endsWith(",4294967295") ? 0 : 1);
const utc = (epochSeconds) => new Date(epochSeconds * 1000).toISOString().replace(/\.\d+/, "");
const hoverText = (text) => ({ textContent: text, title: text });

function element(tag, properties, ...children) {
  const node = Object.assign(document.createElement(tag), properties);
  node.append(...children);
  return node;
}

function span(totalSeconds) {
  const [size, unit] = [[86400, "d"], [3600, "h"], [60, "m"]].find(([size]) => totalSeconds >= 2 * size) ?? [1, "s"];
  return Math.floor(totalSeconds / size) + unit;
}

function bytes(count) {
  const power = Math.min(4, Math.floor(Math.log10(Math.max(1, count)) / 3));
  return `${Number((count / 1000 ** power).toPrecision(3))} ${["B", "kB", "MB", "GB", "TB"][power]}`;
}

const backupTime = (backup) => (backup.time ? seconds(backup.time) : Date.parse(backup.ended) / 1000);
const row = (className, ...cells) => element("tr", { className }, ...cells.map((cell) => element("td", {}, cell)));

// Until a button is pressed, the shortest span that holds all of the history.
function hoursToShow() {
  const now = Date.parse(status.at) / 1000;
  const oldest = Math.min(now, ...status.restorable.map(({ from }) => seconds(from)), ...status.backups.map(backupTime));
  return hoursChosen ?? [1, 24].find((hours) => now - oldest <= hours * HOUR_SECONDS) ?? 168;
}

function drawHeadings() {
  const { settings, restorable, operation, standby } = status;
  const newest = restorable.at(-1);
  byId("settings").textContent = settings
    ? `${settings.store} · schedule ${settings.schedule} · kept ${span(settings.retainSeconds)}${{true: " · encrypted", false: " · not encrypted"}[status.encrypted] ?? ""}`
    : standby ? `standby of ${standby.from}` : "";
  for (const section of document.querySelectorAll(".own-store")) section.hidden = Boolean(standby);
  byId("updated").textContent = `as of ${status.at}`;
  byId("window").textContent = newest
    ? `${utc(seconds(newest.from))} to ${utc(lastWholeSecond(newest.to))}` + (restorable.length > 1 ? ", and earlier spans" : "")
    : "nothing yet";
  byId("operation").textContent = standby
    ? `${standby.state}${standby.time ? `, at ${utc(seconds(standby.time))}, ${span(standby.lagSeconds)} behind` : ""}, ${standby.ready ? "ready" : "not ready"}`
    : operation
    ? `${operation.kind} ${operation.id} is running${operation.secondsLeft === null ? "" : `, about ${span(operation.secondsLeft)} left`}`
      + ` · ${span(Math.max(0, (Date.parse(status.at) - Date.parse(operation.startedAt)) / 1000))} so far · ${operation.doing}`
    : "no backup or restore is running";
  byId("size").textContent = status.storedBytes === null ? "" : `${bytes(status.storedBytes)} in the store`;
}

function drawAttention() {
  const findings = status.attention.length ? status.attention : [{ level: "good", what: "Nothing needs attention.", fix: "" }];
  byId("attention").replaceChildren(...findings.map(({ level, what, fix }) =>
    element("li", { className: `finding ${level}` }, what, element("span", {}, fix))));
}

function drawLists() {
  const now = Date.parse(status.at) / 1000;
  byId("backup-rows").replaceChildren(...status.backups.toReversed().map((backup) => {
    const end = backup.keptUntil ? Date.parse(backup.keptUntil) / 1000 : backupTime(backup) + status.settings.retainSeconds;
    const kind = backup.keptUntil ? ", kept" : backup.full ? ", full" : "";
    return row(backup.time ? "" : "problem",
      backup.id, backup.state + kind, utc(backupTime(backup)), bytes(backup.bytesStored), end > now ? span(end - now) : "due");
  }));
  byId("event-rows").replaceChildren(...status.events.toReversed().map(({ at, job, source, message }) => row("", at, job, source, message)));
}

function drawTimeline() {
  const hoursShown = hoursToShow();
  for (const button of byId("ranges").children) button.ariaPressed = String(Number(button.dataset.hours) === hoursShown);
  const end = Date.parse(status.at) / 1000;
  const start = end - hoursShown * HOUR_SECONDS;
  const percent = (time) => Math.min(100, Math.max(0, (100 * (time - start)) / (end - start)));
  const placed = (node, from, to) => {
    node.style.left = `${percent(from)}%`;
    if (to) node.style.width = `${percent(to) - percent(from)}%`;
    return node;
  };
  byId("spans").replaceChildren(...status.restorable
    .map(({ from, to }) => [seconds(from), lastWholeSecond(to)])
    .filter(([, to]) => to >= start)
    .map(([from, to]) => placed(element("div", { className: "restorable", title: `${utc(from)} to ${utc(to)}` }), from, to)));
  byId("backups").replaceChildren(...status.backups
    .map((backup) => [backup, backupTime(backup)])
    .filter(([, time]) => time >= start)
    .map(([{ id, state, reason }, time]) =>
      placed(element("div", { className: state, title: `${id} ${state} ${utc(time)} ${reason ?? ""}` }), time)));
  const step = TICK_SECONDS[hoursShown];
  const ticks = [];
  for (let time = Math.ceil(start / step) * step; time < end; time += step) {
    const label = step < TICK_SECONDS[168] ? utc(time).slice(11, 16) : new Date(time * 1000).toUTCString().slice(0, 11);
    ticks.push(placed(element("span", {}, label), time));
  }
  byId("axis").replaceChildren(...ticks);
}

function groupCard(group) {
  const work = status.operation?.groups.find(({ name }) => name === group.name);
  const { holder, token } = work ?? group.log ?? {};
  const lag = group.lagSeconds !== null ? `lag ${span(group.lagSeconds)}` : status.standby ? "" : "no log";
  const agents = `${group.members.length - group.missingAgents.length}/${group.members.length} agents`;
  const share = work?.bytesTotal ? Math.min(1, work.bytesDone / work.bytesTotal) : null;
  const card = element("li", { className: group.level },
    element("p", {}, element("strong", hoverText(group.name)), element("span", {}, lag)),
    element("p", {}, element("span", hoverText(holder ?? "no holder")), element("span", {}, holder ? `token ${token}` : "")),
    element("p", {}, element("span", { title: group.missingAgents.join(" ") }, agents),
      element("span", {}, share === null ? "" : `${Math.floor(100 * share)}%`)));
  if (status.standby && work?.state === "working" && work.doing) card.append(element("p", {}, element("span", hoverText(work.doing))));
  if (share !== null) card.append(element("progress", { value: share }));
  return card;
}

// The latest member is at the top. One that a restore went on without works past its end.
function drawWork() {
  const { work } = status;
  byId("work").hidden = !work;
  if (!work) return;
  const end = Math.max(work.seconds, ...work.members.map(({ spans }) => spans.at(-1).end));
  const shares = Object.entries(work.spent).filter(([, share]) => share >= 0.005).sort(([, a], [, b]) => b - a);
  byId("work-note").textContent = `${work.kind} ${work.id} ${work.running ? "has run for" : "took"} ${span(work.seconds)}`
    + (work.limitSeconds >= 1 ? ` · the limit is ${span(work.limitSeconds)}, set by ${work.bound}` : "")
    + ` · ${shares.map(([cause, share]) => `${cause} ${Math.round(100 * share)}%`).join(", ")}`;
  const slowest = work.members.find(({ host }) => host === work.last[0]?.host);
  byId("work-last").textContent = slowest ? `The slowest member is ${slowest.host}: ${slowest.why}.` : "";
  const stretch = ({ name, start, end: until }) => {
    const part = element("i", { title: `${name}, from ${start.toFixed(1)}s to ${until.toFixed(1)}s` });
    part.dataset.step = name;
    part.style.left = `${(100 * start) / end}%`;
    part.style.width = `${(100 * (until - start)) / end}%`;
    return part;
  };
  byId("work-bars").replaceChildren(...work.members.map(({ host, group, why, spans }) => element("li", {},
    element("span", { textContent: `${group} ${host}`, title: why }), element("div", { className: "track" }, ...spans.map(stretch)))));
  byId("work-legend").replaceChildren(...[...new Set(work.members.flatMap(({ spans }) => spans.map(({ name }) => name)))].map((name) => {
    const swatch = element("i", {});
    swatch.dataset.step = name;
    return element("span", {}, swatch, name);
  }));
}

function writesRow(kind, counts, { start, secondsEach }) {
  const most = Math.max(...counts);
  const time = (column) => utc(Date.parse(start) / 1000 + column * secondsEach);
  const bars = counts.map((count, column) => {
    const bar = element("i", { title: `${count.toLocaleString("en")} ${kind} from ${time(column)}` });
    bar.style.height = count ? `max(2px, ${(100 * count) / most}%)` : "0";
    return bar;
  });
  return element("div", { className: `writes ${kind}` },
    element("span", {}, kind), element("div", {}, ...bars),
    element("span", {}, `most: ${most.toLocaleString("en")} at ${time(counts.indexOf(most)).slice(11, 19)}`));
}

function drawWrites({ chart, collections, unknown }) {
  byId("writes-note").textContent = `${collections.length ? `from ${chart.start}; a bar is ${chart.secondsEach}s` : "none"}`
    + `${unknown.length ? "; some of the hour is not counted" : ""}. 'cutline changes' has fields, drops and renames`;
  byId("writes").replaceChildren(...collections.map((collection) => element("li", {},
    element("strong", {}, collection.name),
    ...["inserts", "updates", "deletes"].filter((kind) => collection[kind]).map((kind) => writesRow(kind, collection.chart[kind], chart)))));
}

async function fetchJson(name) {
  const reply = await fetch(name, { signal: AbortSignal.timeout(GIVE_UP_MS) });
  if (!reply.ok) throw new Error(await reply.text());
  return reply.json();
}

async function refreshWrites() {
  try {
    drawWrites(await fetchJson("changes.json"));
  } catch (error) {
    byId("writes-note").textContent = error.message;
    byId("writes").replaceChildren();
  }
}

function draw() {
  drawHeadings();
  drawAttention();
  drawTimeline();
  drawLists();
  drawWork();
  byId("groups").replaceChildren(...status.groups.map(groupCard));
}

async function refresh() {
  try {
    status = await fetchJson("status.json");
    draw();
    byId("stale").hidden = true;
  } catch (error) {
    byId("stale").textContent = `This page is out of date, as the agent gave no status: ${error.message}`;
    byId("stale").hidden = false;
  }
}

for (const button of byId("ranges").children) {
  button.onclick = () => {
    hoursChosen = Number(button.dataset.hours);
    if (status) drawTimeline();
  };
}

// A tab that nobody is looking at asks nothing of the cluster.
async function keepFresh(refreshPart, everyMs) {
  for (let first = true; ; first = false) {
    if (first || !document.hidden) await refreshPart();
    await new Promise((resolve) => setTimeout(resolve, everyMs));
  }
}

keepFresh(refresh, REFRESH_MS);
keepFresh(refreshWrites, WRITES_REFRESH_MS);
