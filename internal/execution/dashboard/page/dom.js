// Building and updating the page. Strings become text nodes and never markup, since a stranger wrote many of them.

const children = (list) => list.flat(Infinity).filter((child) => child || child === 0);

function fill(node, attributes, content) {
  for (const [name, value] of Object.entries(attributes)) {
    if (value !== undefined && value !== false) node.setAttribute(name, value);
  }
  node.append(...children(content));
  return node;
}

/** Makes an element. The name may carry classes, as in "p.quiet". Children that are false or null are left out. */
export function h(name, ...content) {
  const [tag, ...classes] = name.split(".");
  const attributes = content[0]?.constructor === Object ? content.shift() : {};
  return fill(document.createElement(tag), { class: classes.join(" ") || undefined, ...attributes }, content);
}

export function svg(tag, attributes, ...content) {
  return fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, content);
}

/**
 * Gives a region new content by changing only what differs, so that the focus and the selection outlive a poll.
 * Elements may be reused, so the content must have no listeners.
 */
export function show(region, ...content) {
  const wanted = children(content).map((child) => (child instanceof Node ? child : new Text(child)));
  wanted.forEach((node, i) => {
    const old = region.childNodes[i];
    if (!old) region.append(node);
    else if (old.nodeName !== node.nodeName) old.replaceWith(node);
    else if (!old.isEqualNode(node)) update(old, node);
  });
  while (region.childNodes.length > wanted.length) region.lastChild.remove();
}

function update(old, node) {
  if (node instanceof Text) {
    old.data = node.data;
    return;
  }
  for (const name of old.getAttributeNames()) if (!node.hasAttribute(name)) old.removeAttribute(name);
  for (const { name, value } of node.attributes) if (old.getAttribute(name) !== value) old.setAttribute(name, value);
  show(old, ...node.childNodes);
}

/** Is show for a list that moves. It holds still while one of its links is aimed at, by mouse or by keyboard. */
export function showUnlessAimedAt(region, ...content) {
  const aimed = matchMedia("(hover: hover)").matches ? "a:hover, a:focus-visible" : "a:focus-visible";
  if (!region.querySelector(aimed)) show(region, ...content);
}
