/** Makes an element. Children that are not nodes become text, so nothing is ever parsed. */
export function h(tag, attributes, ...children) {
  return dress(document.createElement(tag), attributes, children);
}

export function svg(tag, attributes, ...children) {
  return dress(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

function dress(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes ?? {})) {
    if (typeof value === "function") element[name] = value;
    else if (present(value)) element.setAttribute(name, value === true ? "" : value);
  }
  element.append(...children.flat(Infinity).filter(present));
  return element;
}

const present = (value) => value !== null && value !== undefined && value !== false;

/** Gives an element new content, keeping what is unchanged, so a refresh costs no focus or click. */
export function update(element, ...children) {
  const focused = element.contains(document.activeElement) && document.activeElement;
  patchChildren(element, h("div", null, ...children));
  if (focused && !focused.isConnected) {
    [...element.querySelectorAll("a, button")]
      .find((other) => identity(other) === identity(focused))
      ?.focus();
  }
}

const identity = (control) => control.ariaLabel ?? control.href ?? control.textContent;

function patchChildren(element, wanted) {
  const old = [...element.childNodes];
  const fresh = [...wanted.childNodes];
  old.slice(fresh.length).forEach((node) => node.remove());
  fresh.forEach((node, i) => {
    if (!old[i]) element.append(node);
    else if (old[i].cloneNode().isEqualNode(node.cloneNode())) {
      old[i].onclick = node.onclick;
      patchChildren(old[i], node);
    } else old[i].replaceWith(node);
  });
}
